package runnel

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"runnel/internal/core"
	"runnel/internal/wire"
)

const (
	// fullBatchBytes makes a batch go to the core, so that the core's bounds hold for a loop that never waits.
	fullBatchBytes = 64 << 10
	maxQueuedCalls = 1 << 18
	maxQueuedBytes = 128 << 20
	// tokenPatience is how long [Config.Token] may take before it counts as failed, and is asked again.
	tokenPatience = 10 * time.Second
)

// origin is when the clock of all cores read 0.
var origin = time.Now()

func clock() float64 { return time.Since(origin).Seconds() }

// An engine runs a core: it batches the commands, keeps the sockets and the alarm, and handles the events.
// crates/client-bridge describes the interface. No rule of the protocol is decided in this package.
type engine struct {
	// Events is nil. It stands for the events that no command of this package can cause.
	core.Events
	config Config
	// running ends when the client has closed.
	running    context.Context
	stop       context.CancelFunc
	isFlushDue chan struct{}
	names      names

	// mu guards the other fields, and those of holds, pools and writers. It is held while events are handled.
	mu                   sync.Mutex
	core                 *core.Core
	commands             core.Commands
	alarm                *time.Timer
	sockets              map[uint64]*socket
	calls                map[uint64]*call
	holds                map[uint32]*holding
	pools                map[uint64]*Pool
	writers              map[uint64]*Writer
	tails                map[uint64]*tailing
	lastCall, lastMember uint64
	closedBy             *Error
}

func newEngine(config Config) (*engine, error) {
	machine, err := core.New()
	if err != nil {
		return nil, refusal(wire.Code_CLOSED, "the client's core cannot run here: %v", err)
	}
	e := &engine{
		config:     config,
		isFlushDue: make(chan struct{}, 1),
		core:       machine,
		alarm:      time.NewTimer(time.Hour),
		sockets:    make(map[uint64]*socket),
		calls:      make(map[uint64]*call),
		holds:      make(map[uint32]*holding),
		pools:      make(map[uint64]*Pool),
		writers:    make(map[uint64]*Writer),
		tails:      make(map[uint64]*tailing),
	}
	e.running, e.stop = context.WithCancel(context.Background())
	id := make([]byte, 16)
	rand.Read(id)
	// The time is mixed in, since copies of a machine may draw the same random numbers.
	binary.BigEndian.PutUint64(id, binary.BigEndian.Uint64(id)^uint64(time.Now().UnixNano()))
	recordedAs := ""
	if config.History != nil {
		recordedAs = fmt.Sprintf("%s-%x", config.Name, id[:6])
	}
	servers := strings.Join(config.Servers, "\n")
	const lingers = true
	e.report(func() {
		e.commands.Start(servers, id, config.Name, config.Cluster, trimmed(os.Getenv("RUNNEL_TOKEN")), config.Token != nil,
			config.Timeout.Seconds(), config.Window, maxQueuedCalls, maxQueuedBytes, lingers, float64(origin.UnixMicro())/1e6, recordedAs)
	})
	go e.run()
	return e, nil
}

// run flushes when that is wanted or the alarm rings, until the client has closed.
func (e *engine) run() {
	for {
		hasRung := false
		select {
		case <-e.running.Done():
			return
		case <-e.alarm.C:
			hasRung = true
		case <-e.isFlushDue:
			// The calls of the other goroutines that are ready then share this flush's frames.
			runtime.Gosched()
		}
		e.report(func() {
			if hasRung {
				e.commands.Wake()
			}
			e.commands.Flush()
		})
	}
}

// report takes the lock, has write add commands, and exchanges at once.
func (e *engine) report(write func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	write()
	e.exchange()
}

func (e *engine) flushSoon() {
	if len(e.commands) >= fullBatchBytes || e.config.History != nil || e.closedBy != nil {
		e.exchange()
	} else {
		signal(e.isFlushDue)
	}
}

// exchange has the core carry out the queued commands now, and handles the events.
func (e *engine) exchange() {
	if e.closedBy != nil {
		e.commands = nil
		return
	}
	if err := e.core.Exchange(clock(), &e.commands, e); err != nil {
		e.closedBy = refusal(wire.Code_CLOSED, "the client has failed, and has logged why")
		e.OnWarning("the client has failed: " + err.Error())
	}
	if e.closedBy == nil {
		return
	}
	// A core that closes has ended everything already, but one that fails has not.
	for _, pool := range e.pools {
		pool.end(e.closedBy)
	}
	for _, hold := range e.holds {
		hold.lose(e.closedBy.as(ErrHoldLost))
	}
	for _, tail := range e.tails {
		signal(tail.changed)
	}
	for id := range e.calls {
		e.end(id, e.closedBy.as(ErrUnknown))
	}
	e.core.Close()
	e.core = nil
	e.stop()
}

func (e *engine) OnFlushWanted() { signal(e.isFlushDue) }

func (e *engine) OnAlarm(moment float64) {
	e.alarm.Reset(time.Duration((moment - clock()) * float64(time.Second)))
}

func (e *engine) OnClosed(cause []byte) {
	e.closedBy = errorFrom(ErrRefused, decode(cause, &wire.Error{}))
}

// OnWarning logs from another goroutine, because the application's handler may call this client.
func (e *engine) OnWarning(text string) { go e.config.Logger.Warn("runnel: " + text) }

func (e *engine) OnRecord(line string) {
	if _, err := io.WriteString(e.config.History, line); err != nil {
		panic(fmt.Errorf("its history cannot be written: %w", err))
	}
}

func (e *engine) OnTokenWanted() {
	ctx, cancel := context.WithTimeout(e.running, tokenPatience)
	answer := func(isOK bool, text string) { e.report(func() { e.commands.Token(isOK, trimmed(text)) }) }
	stopWaiting := context.AfterFunc(ctx, func() { answer(false, "it did not answer") })
	go func() {
		defer cancel()
		token, err := e.config.Token(ctx)
		if err != nil {
			token = err.Error()
		}
		if stopWaiting() {
			answer(err == nil, token)
		}
	}()
}

// decode reads a message that the core has written.
func decode[M proto.Message](data []byte, into M) M {
	if err := proto.Unmarshal(data, into); err != nil {
		panic(err)
	}
	return into
}

// signal wakes one waiter, now or when it comes. The channel must have room for one value.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// await calls take under the lock until it gives a value or an error, and waits for a signal between the calls.
func await[T any](ctx context.Context, e *engine, changed chan struct{}, take func() (T, bool, error)) (none T, _ error) {
	for ctx.Err() == nil {
		e.mu.Lock()
		value, isTaken, err := take()
		e.mu.Unlock()
		if isTaken || err != nil {
			// Another goroutine may be waiting too.
			signal(changed)
			return value, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	signal(changed)
	return none, ctx.Err()
}
