package runnel

import (
	"context"
	"iter"
	"runtime"
	"sync/atomic"

	"runnel/internal/wire"
)

// TailOptions say where a tail begins. The zero value begins at the oldest retained message.
type TailOptions struct {
	// After is the last position that the reader has had. The tail is refused with NOT_HELD if the next message has gone.
	After Position
	// Generation is that of the message or page which gave After, as for [FromStored].
	Generation uint64
	// AtEnd begins with the next new message, in place of After.
	AtEnd bool
	// AwaitCreation waits for a channel that does not exist yet, where the tail would be refused with NO_SUCH_CHANNEL.
	AwaitCreation bool
}

// tailing is what the core has said of a tail. The engine's lock guards it.
type tailing struct {
	id uint64
	// The core gives at most a window of messages before it pauses.
	messages           []Message
	isPaused, hasEnded bool
	failure            *Error
	changed            chan struct{}
}

// Tail reads a channel until it is closed, and the broker pushes each message. It takes no hold, and moves no position.
// It begins when it is called, and not with the loop. An error ends the sequence. If the channel was abandoned, that is CHANNEL_CLOSED after the last message.
func (c *Client) Tail(ctx context.Context, channel string, options TailOptions) iter.Seq2[Message, error] {
	first := &wire.Follow{AwaitCreation: options.AwaitCreation}
	if options.AtEnd {
		first.Start = &wire.Follow_AtEnd{AtEnd: &wire.Empty{}}
	} else if options.After != (Position{}) {
		first.Start, first.Generation = &wire.Follow_After{After: options.After.wire()}, &options.Generation
	}
	return c.tail(ctx, &wire.Call{Topic: c.topic, Channel: []byte(channel), Kind: &wire.Call_Follow{Follow: first}})
}

// tail opens a tail whose first call is a follow, or a replay, whose first is a read. A second loop over it opens another.
func (c *Client) tail(ctx context.Context, first *wire.Call) iter.Seq2[Message, error] {
	e := c.engine
	request, failure := encode(first, 0)
	if failure != nil {
		return func(yield func(Message, error) bool) { yield(Message{}, failure) }
	}
	// Only the sequence reaches this, so the tail is closed also if no loop ever takes it.
	unused := new(atomic.Pointer[tailing])
	unused.Store(e.openTail(request))
	runtime.AddCleanup(unused, e.closeTail, unused.Load().id)
	return func(yield func(Message, error) bool) {
		defer runtime.KeepAlive(unused)
		t := unused.Swap(nil)
		if t == nil {
			t = e.openTail(request)
		}
		defer e.closeTail(t.id)
		for {
			messages, err := await(ctx, e, t.changed, func() ([]Message, bool, error) { return e.takeFromTail(t.id, t) })
			if err != nil {
				yield(Message{}, err)
			}
			if len(messages) == 0 {
				return
			}
			for _, message := range messages {
				if !yield(message, nil) {
					return
				}
			}
		}
	}
}

func (e *engine) openTail(request []byte) *tailing {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lastCall++
	t := &tailing{id: e.lastCall, changed: make(chan struct{}, 1)}
	e.tails[t.id] = t
	e.commands.OpenTail(t.id, e.config.Timeout.Seconds(), request)
	e.flushSoon()
	return t
}

// takeFromTail gives all that has come, which is nothing at the end of a closed channel.
func (e *engine) takeFromTail(id uint64, t *tailing) (messages []Message, isTaken bool, _ error) {
	switch {
	case len(t.messages) > 0:
		messages, t.messages = t.messages, nil
		return messages, true, nil
	case t.failure != nil:
		return nil, false, t.failure
	case t.hasEnded:
		return nil, true, nil
	case e.closedBy != nil:
		return nil, false, e.closedBy
	case t.isPaused:
		t.isPaused = false
		e.commands.ContinueTail(id)
		e.flushSoon()
	}
	return nil, false, nil
}

func (e *engine) closeTail(id uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tails[id] != nil {
		delete(e.tails, id)
		e.commands.CloseTail(id)
		e.flushSoon()
	}
}

func (e *engine) OnTailMessage(tail, life, seq, sentAt, generation uint64, body, headers []byte) {
	if t := e.tails[tail]; t != nil {
		message := copyMessage(Position{life, seq}, sentAt, body, headers)
		message.Generation = generation
		t.messages = append(t.messages, message)
		signal(t.changed)
	}
}

func (e *engine) OnTailPaused(tail uint64) {
	if t := e.tails[tail]; t != nil {
		t.isPaused = true
		signal(t.changed)
	}
}

func (e *engine) OnTailEnded(tail uint64, cause []byte) {
	if t := e.tails[tail]; t != nil {
		if t.hasEnded = true; len(cause) > 0 {
			t.failure = errorFrom(ErrRefused, decode(cause, &wire.Error{}))
			t.failure.origin = e
		}
		delete(e.tails, tail)
		signal(t.changed)
	}
}
