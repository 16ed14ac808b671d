package runnel

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"runnel/internal/wire"
)

// maxRequestBytes keeps a huge argument out of the core's memory. The core checks the exact limits.
const maxRequestBytes = 2 << 20

// A call is made once, and its results are set before done is closed.
type call struct {
	id              uint64
	madeAt, timeout float64
	done            chan struct{}

	failure  *Error
	position Position
	answer   *wire.Answer
	// hold is what an attach is for.
	hold *holding
}

// begin numbers a call, and has write add its command or refuse it. The lock must be held.
func (e *engine) begin(timeout time.Duration, write func(*call) *Error) *call {
	e.lastCall++
	c := &call{id: e.lastCall, madeAt: clock(), timeout: timeout.Seconds(), done: make(chan struct{})}
	e.calls[c.id] = c
	if e.closedBy != nil {
		e.end(c.id, e.closedBy.as(ErrRefused))
	} else if failure := write(c); failure != nil {
		e.end(c.id, failure.as(ErrRefused))
	}
	e.flushSoon()
	return c
}

// do makes a call, and waits for its end. Its result is never nil.
func (e *engine) do(ctx context.Context, write func(*call) *Error) (*call, error) {
	if err := ctx.Err(); err != nil {
		return &call{}, unsent(err)
	}
	timeout := e.config.Timeout
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		timeout = time.Until(deadline)
	}
	e.mu.Lock()
	c := e.begin(timeout, write)
	e.mu.Unlock()
	select {
	case <-c.done:
	case <-ctx.Done():
		// Only the core knows whether the call has left, and so whether it is refused or unknown.
		e.mu.Lock()
		e.commands.Cancel(c.id)
		e.flushSoon()
		e.mu.Unlock()
		<-c.done
	}
	if c.failure == nil {
		return c, nil
	}
	if code := c.failure.Code; code == "UNAVAILABLE" || code == "DEADLINE" || code == "OVERLOADED" {
		// The core's alarm can ring just before the context's timer.
		if c.failure.cause = ctx.Err(); hasDeadline && !time.Now().Before(deadline) {
			c.failure.cause = context.DeadlineExceeded
		}
	}
	return c, c.failure
}

func (e *engine) end(id uint64, failure *Error) {
	if c := e.calls[id]; c != nil {
		delete(e.calls, id)
		if failure != nil {
			failure.origin = e
		}
		c.failure = failure
		close(c.done)
	}
}

func (e *engine) OnDone(id uint64) { e.end(id, nil) }

func (e *engine) OnSent(id, life, seq uint64) {
	// While a history is recorded, a writer's messages end here too.
	if c := e.calls[id]; c != nil {
		c.position = Position{life, seq}
		e.end(id, nil)
	}
}

func (e *engine) OnAnswered(id uint64, data []byte) {
	answer := decode(data, &wire.Answer{})
	if refused := answer.GetRefused(); refused != nil {
		e.end(id, errorFrom(ErrRefused, refused))
	} else if unknown := answer.GetUnknown(); unknown != nil {
		e.end(id, errorFrom(ErrUnknown, unknown))
	} else {
		e.calls[id].answer = answer
		e.end(id, nil)
	}
}

// encode writes a message for the core, which will get so many other bytes with it.
func encode(message proto.Message, otherBytes int) ([]byte, *Error) {
	if size := proto.Size(message) + otherBytes; size > maxRequestBytes {
		return nil, refusal(wire.Code_MESSAGE_TOO_LARGE, "a message may have 1 MiB and a name 255 bytes, and this call has %d bytes", size)
	}
	data, err := proto.Marshal(message)
	if err != nil {
		return nil, refusal(wire.Code_BAD_REQUEST, "%v", err)
	}
	return data, nil
}

func encodeHeaders(headers []Header, otherBytes int) ([]byte, *Error) {
	if len(headers) == 0 && otherBytes <= maxRequestBytes {
		return nil, nil
	}
	send := &wire.Send{}
	for _, header := range headers {
		send.Headers = append(send.Headers, &wire.Header{Name: header.Name, Value: header.Value})
	}
	return encode(send, otherBytes)
}
