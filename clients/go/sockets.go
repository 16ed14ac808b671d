package runnel

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
)

// congestedBytes is how much may wait for a socket before the core is told to encode no more for it.
const congestedBytes = 256 << 10

// A socket is one connection to a node. The engine's lock guards pending and isFull.
type socket struct {
	id         uint64
	close      context.CancelFunc
	pending    []byte
	hasPending chan struct{}
	isFull     bool
}

func (e *engine) OnConnect(id uint64, address string) {
	ctx, cancel := context.WithCancel(e.running)
	s := &socket{id: id, close: cancel, hasPending: make(chan struct{}, 1)}
	e.sockets[id] = s
	go func() { e.disconnected(s, e.serve(ctx, s, address)) }()
}

func (e *engine) OnDisconnect(id uint64) {
	if s := e.sockets[id]; s != nil {
		s.close()
		delete(e.sockets, id)
	}
}

func (e *engine) OnWrite(id uint64, data []byte) {
	if s := e.sockets[id]; s != nil {
		if s.pending = append(s.pending, data...); len(s.pending) >= congestedBytes && !s.isFull {
			s.isFull = true
			e.commands.Congested(id, true)
		}
		signal(s.hasPending)
	}
}

// serve opens a connection and reads from it until it fails.
func (e *engine) serve(ctx context.Context, s *socket, address string) error {
	conn, err := e.dial(ctx, address)
	if err != nil {
		return err
	}
	go func() { e.disconnected(s, e.write(ctx, s, conn)) }()
	e.report(func() { e.commands.Connected(s.id) })
	buffer := make([]byte, 64<<10)
	for {
		length, err := conn.Read(buffer)
		if length > 0 {
			e.report(func() { e.commands.Received(s.id, buffer[:length]) })
		}
		if err != nil {
			return err
		}
	}
}

// dial returns a connection that closes when ctx ends.
func (e *engine) dial(ctx context.Context, address string) (conn net.Conn, err error) {
	security, err := e.config.security()
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(address)
	found, err := e.names.lookUp(e.running, host, net.DefaultResolver.LookupHost)
	// A frozen node still accepts connections, so in a fixed order it could get every attempt.
	for _, index := range rand.Perm(len(found)) {
		if conn, err = new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(found[index], port)); err == nil {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	plain := conn
	context.AfterFunc(ctx, func() { plain.Close() })
	if security == nil {
		return plain, nil
	}
	if security.ServerName == "" {
		security = security.Clone()
		security.ServerName = host
	}
	secure := tls.Client(plain, security)
	return secure, secure.HandshakeContext(ctx)
}

func (e *engine) write(ctx context.Context, s *socket, conn net.Conn) error {
	var data []byte
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.hasPending:
		}
		e.mu.Lock()
		data, s.pending = s.pending, data[:0]
		if s.isFull {
			s.isFull = false
			e.commands.Congested(s.id, false)
			e.flushSoon()
		}
		e.mu.Unlock()
		if _, err := conn.Write(data); err != nil {
			return err
		}
	}
}

func (e *engine) disconnected(s *socket, cause error) {
	e.report(func() {
		if e.sockets[s.id] != nil {
			e.OnDisconnect(s.id)
			e.commands.Disconnected(s.id, trimmed(cause.Error()))
		}
	})
}
