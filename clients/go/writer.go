package runnel

import (
	"context"
	"time"

	"runnel/internal/wire"
)

// A Writer streams messages to one channel, with one outcome for all of them. It is for one goroutine at a time.
//
// What is stored is always the start of what was written. Once a message has failed the writer sends no more, and
// its calls return that message's error. [Writer.Stored] then says where a new writer can go on.
type Writer struct {
	engine *engine
	ctx    context.Context
	id     uint64
	// ended is what every call returns once the writer has failed or been closed.
	ended error
	// The engine's lock guards these.
	stored    uint64
	isCrowded bool
}

// Writer returns a writer, which must be closed. Each of its messages may take [Config.Timeout].
// When ctx ends, the writer fails with [ErrUnknown], since the messages that were written go on.
func (c *Client) Writer(ctx context.Context, channel string) *Writer {
	e := c.engine
	if _, failure := encodeHeaders(nil, len(c.topic)+len(channel)); failure != nil {
		return &Writer{engine: e, ended: failure}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lastCall++
	w := &Writer{engine: e, ctx: ctx, id: e.lastCall}
	e.writers[w.id] = w
	e.commands.OpenWriter(w.id, c.topic, []byte(channel))
	e.flushSoon()
	return w
}

// SetFlushInterval has messages wait up to interval, and 1 s at most, so that several leave and reach their readers
// together. The first goes at once, and so does the first after a pause. That saves CPU on the nodes and in readers,
// and is off because it adds to the other messages' waits (journal 3841).
func (w *Writer) SetFlushInterval(interval time.Duration) {
	if w.ended == nil {
		w.engine.report(func() { w.engine.commands.SetFlushInterval(w.id, max(interval, 0).Seconds()) })
	}
}

// Write sends a copy of a message now. It waits only until there is room for the next, which is usually at once.
// So its success does not mean stored, and its error may be an earlier message's.
func (w *Writer) Write(body []byte, headers ...Header) error {
	if w.ended != nil {
		return w.ended
	}
	if w.ctx.Err() != nil {
		w.interrupt()
		w.release()
		return w.ended
	}
	e := w.engine
	encoded, failure := encodeHeaders(headers, len(body))
	e.mu.Lock()
	if e.lastCall++; failure == nil {
		e.commands.Put(e.lastCall, clock(), e.config.Timeout.Seconds(), w.id, body, encoded)
	} else {
		cause, _ := encode(&wire.Error{Code: wire.Code(wire.Code_value[failure.Code]), Message: failure.Message}, 0)
		e.commands.RefusePut(e.lastCall, w.id, cause)
	}
	e.flushSoon()
	mustWait := w.isCrowded || failure != nil || e.closedBy != nil
	e.mu.Unlock()
	if mustWait {
		w.wait(false)
	}
	return w.ended
}

// Flush waits until all that has been written is synced on 2 of 3 replicas, and returns the last message's position.
func (w *Writer) Flush() (Position, error) {
	if w.ended != nil {
		return Position{}, w.ended
	}
	last := w.wait(true)
	return last, w.ended
}

// Close flushes and frees the writer. If it returns nil, every message is stored. It leaves the channel open.
func (w *Writer) Close() error {
	_, err := w.Flush()
	if err == nil {
		w.ended = refusal(wire.Code_CLOSED, "the writer has been closed")
		w.release()
	}
	return err
}

// Stored says how many of the first messages were known to be stored at the last Flush or failure.
// After [ErrRefused] no others are stored, and after [ErrUnknown] some of the next may be.
func (w *Writer) Stored() uint64 {
	w.engine.mu.Lock()
	defer w.engine.mu.Unlock()
	return w.stored
}

// wait ends and frees the writer if it fails.
func (w *Writer) wait(untilStored bool) Position {
	e := w.engine
	e.mu.Lock()
	isTooLate := e.closedBy != nil
	c := e.begin(0, func(c *call) *Error {
		e.commands.AwaitWriter(c.id, w.id, untilStored)
		return nil
	})
	e.mu.Unlock()
	select {
	case <-c.done:
		if c.failure != nil {
			// A core that has closed can no longer say what became of the earlier messages.
			if w.ended = c.failure; isTooLate {
				w.ended = c.failure.as(ErrUnknown)
			}
			e.report(func() { e.commands.Seen(c.id) })
			w.release()
		}
		return c.position
	case <-w.ctx.Done():
		w.interrupt()
		go func() {
			<-c.done
			e.report(func() { e.commands.Dropped(c.id) })
			w.release()
		}()
		return Position{}
	}
}

func (w *Writer) interrupt() {
	w.ended = &Error{Kind: ErrUnknown, Code: "DEADLINE", Message: w.ctx.Err().Error(), cause: w.ctx.Err()}
}

func (w *Writer) release() {
	w.engine.report(func() {
		w.engine.commands.ReleaseWriter(w.id)
		delete(w.engine.writers, w.id)
	})
}

func (e *engine) OnCrowded(writer uint64) {
	if w := e.writers[writer]; w != nil {
		w.isCrowded = true
	}
}

func (e *engine) OnStored(writer, count uint64) {
	e.writers[writer].stored, e.writers[writer].isCrowded = count, false
}
