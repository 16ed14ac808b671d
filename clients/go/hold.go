package runnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"strings"
	"time"

	"runnel/internal/wire"
)

// maxReasonBytes is how much of a failure's reason the broker keeps.
const maxReasonBytes = 256

// A Hold is a channel that this client holds. It lasts through failovers and reconnects, and is safe for concurrent use.
//
// An application that stops taking messages pauses this channel and no other. Once another attach has taken the
// channel, Next fails with [ErrHoldLost], and calls are refused and change nothing.
type Hold struct {
	holding
}

// holding is what holds and loans share. The core buffers the messages, and keeps copies of the next few here.
// A message counts as delivered only once it is taken. Until then the core may revoke the copy.
type holding struct {
	engine    *engine
	channel   string
	id        uint32
	token     uint64
	committed Position
	changed   chan struct{}
	// onLost is called under the engine's lock.
	onLost func(*Error)
	done   chan struct{}

	copies []Message
	// hasMore says that the core may have something behind the copies.
	hasMore bool
	// took and tookRound are the core's answer to a Take, during that exchange.
	took      *wire.Followed
	tookRound uint64
	lost      *Error
	isLetGo   bool
}

// Attach makes this client the channel's holder, in place of any other. It works before the first send.
// The context limits only the attach, and the hold lasts until it is closed.
func (c *Client) Attach(ctx context.Context, channel string) (*Hold, error) {
	hold := &Hold{holding{channel: channel}}
	if _, err := c.ask(ctx, channel, &wire.Call{Kind: &wire.Call_Attach{Attach: &wire.Attach{}}}, &hold.holding); err != nil {
		return nil, err
	}
	return hold, nil
}

// Detach ends the hold after the calls made before, and waits for the answer. If that is unknown, the client goes on trying.
func (h *Hold) Detach(ctx context.Context) error {
	_, err := h.ask(ctx, &wire.Call{Kind: &wire.Call_Detach{Detach: &wire.Empty{}}})
	return err
}

// Close is like Detach, but it neither waits nor fails. It may be called again.
func (h *Hold) Close() {
	h.engine.report(func() {
		if h.lost == nil {
			h.engine.commands.Release(h.id)
		}
		h.letGo()
	})
}

// Channel returns the channel's name.
func (h *holding) Channel() string { return h.channel }

// Token is higher for each attach of the channel, so it can fence writes to other systems.
func (h *holding) Token() uint64 { return h.token }

// Committed returns the committed position at the time of the attach.
func (h *holding) Committed() Position { return h.committed }

// Done is closed when the hold is over.
func (h *holding) Done() <-chan struct{} { return h.done }

// Next waits for the next message. If the context ends first, it returns the context's error and loses nothing.
//
// It returns [io.EOF] once after a closed channel's last message, when the hold can still commit.
// [ChannelInfo.Abandoned] then says whether its writer died before it had finished.
// It also returns [io.EOF] when the hold has been closed, or a loan has come to its ordinary end.
func (h *holding) Next(ctx context.Context) (Message, error) {
	return await(ctx, h.engine, h.changed, h.take)
}

// Messages calls Next until that returns [io.EOF], or another error, which is then the sequence's last value.
// Leaving the loop keeps the hold.
func (h *holding) Messages(ctx context.Context) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		for {
			message, err := h.Next(ctx)
			if errors.Is(err, io.EOF) || !yield(message, err) || err != nil {
				return
			}
		}
	}
}

// Commit records that everything up to a position has been dealt with, so that the next holder starts after it.
// It returns once that is as durable as a send. A lower position than before changes nothing.
func (h *holding) Commit(ctx context.Context, through Position) error {
	_, err := h.engine.do(ctx, func(call *call) *Error {
		if h.lost == nil {
			h.engine.commands.Commit(call.id, call.madeAt, call.timeout, h.id, through.Life, through.Seq)
			h.engine.commands.Hasten(h.id)
		}
		return h.lost
	})
	return err
}

// CommitStored is like Commit, for a position from a page of that generation. Beyond what the hold has given, it is
// refused with NOT_HELD if a restore or a salvage has undone it. The other calls count a position as from before those.
func (h *holding) CommitStored(ctx context.Context, through Position, generation uint64) error {
	_, err := h.ask(ctx, &wire.Call{Generation: &generation, Kind: &wire.Call_Commit{Commit: through.wire()}})
	return err
}

// CommitSoon is like Commit, but it neither waits nor reports. The commit leaves within 250 ms, merged with
// the next ones. If it fails, the next holder gets those messages again.
func (h *holding) CommitSoon(through Position) {
	e := h.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	if h.lost == nil {
		e.lastCall++
		e.commands.CommitLazily(e.lastCall, clock(), e.config.Timeout.Seconds(), h.id, through.Life, through.Seq)
		e.flushSoon()
	}
}

// Suspend stops delivery on any server for a span. The uncommitted messages come again afterwards.
func (h *holding) Suspend(ctx context.Context, span time.Duration) (Paused, error) {
	return h.ask(ctx, suspension(span, nil))
}

// SuspendUntil is like Suspend, until a time on the cluster's clock.
func (h *holding) SuspendUntil(ctx context.Context, end time.Time) (Paused, error) {
	request := suspension(0, nil)
	request.GetSuspend().End = &wire.Suspend_Until{Until: uint64(max(end.Add(time.Millisecond-1).UnixMilli(), 0))}
	return h.ask(ctx, request)
}

// CommitAndSuspend does both, or neither.
func (h *holding) CommitAndSuspend(ctx context.Context, through Position, span time.Duration) (Paused, error) {
	return h.ask(ctx, suspension(span, through.wire()))
}

// Resume ends a suspension or a back-off, and forgets earlier failures. Parking needs [Client.Resume].
func (h *holding) Resume(ctx context.Context) error {
	_, err := h.ask(ctx, resumption())
	return err
}

// Fail says that the first uncommitted message could not be handled. It comes again after a back-off, with all
// that follow it. After the topic's max_attempts the channel is parked. The reason's first 256 bytes are kept.
func (h *holding) Fail(ctx context.Context, reason string) (Paused, error) {
	kept := strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
	return h.ask(ctx, &wire.Call{Kind: &wire.Call_Fail{Fail: &wire.Fail{Reason: []byte(kept)}}})
}

// ask makes a call that may revoke the copies, which must be gone before another goroutine can take one.
func (h *holding) ask(ctx context.Context, request *wire.Call) (Paused, error) {
	data, failure := encode(request, 0)
	if failure != nil {
		return Paused{}, failure
	}
	call, err := h.engine.do(ctx, func(call *call) *Error {
		if h.lost != nil {
			return h.lost
		}
		h.engine.commands.CallHold(call.id, call.madeAt, call.timeout, h.id, data)
		if request.GetDetach() != nil {
			h.letGo()
		}
		h.engine.exchange()
		return nil
	})
	return pausedFrom(call.answer.GetPaused()), err
}

func (h *holding) take() (_ Message, isTaken bool, _ error) {
	e := h.engine
	for len(h.copies) == 0 && h.hasMore {
		h.hasMore, h.took = false, nil
		e.commands.Take(h.id)
		e.exchange()
		if messages := h.took.GetMessages(); len(messages) > 0 {
			h.took = nil
			return messageFrom(messages[0], h.tookRound), true, nil
		} else if h.took.GetEnd() != nil {
			return Message{}, false, io.EOF
		}
	}
	switch {
	case len(h.copies) > 0:
		message := h.copies[0]
		h.copies[0], h.copies = Message{}, h.copies[1:]
		e.commands.Taken(h.id)
		e.flushSoon()
		return message, true, nil
	case h.isLetGo || h.lost != nil && h.lost.Code == "LOAN_ENDED":
		return Message{}, false, io.EOF
	case h.lost != nil:
		return Message{}, false, h.lost
	}
	return Message{}, false, nil
}

func (h *holding) begin(e *engine, id uint32, held []byte) {
	attached := decode(held, &wire.Held{})
	h.engine, h.id, h.token, h.committed = e, id, attached.Token, positionFrom(attached.Committed)
	h.changed, h.done = make(chan struct{}, 1), make(chan struct{})
	e.holds[id] = h
}

func (h *holding) letGo() {
	h.isLetGo = true
	h.lose(refusal(wire.Code_HOLD_LOST, "the hold has been closed").as(ErrHoldLost))
}

func (h *holding) lose(cause *Error) {
	if h.lost != nil {
		return
	}
	h.lost, h.copies, h.hasMore = cause, nil, false
	delete(h.engine.holds, h.id)
	close(h.done)
	signal(h.changed)
	if h.onLost != nil {
		h.onLost(cause)
	}
}

func (e *engine) OnAttached(call uint64, hold uint32, held []byte) {
	e.calls[call].hold.begin(e, hold, held)
	e.end(call, nil)
}

// copyMessage makes a message of an event's fields, which are in the core's memory.
func copyMessage(position Position, sentAt uint64, body, headers []byte) Message {
	message := Message{Position: position, Body: bytes.Clone(body), Time: timeFrom(sentAt)}
	if len(headers) > 0 {
		message.Headers = headersFrom(decode(headers, &wire.Send{}).Headers)
	}
	return message
}

func (e *engine) OnMessage(hold uint32, life, seq, sentAt, round uint64, body, headers []byte) {
	message, h := copyMessage(Position{life, seq}, sentAt, body, headers), e.holds[hold]
	message.Round = round
	h.copies = append(h.copies, message)
	signal(h.changed)
}

func (e *engine) OnMore(hold uint32) {
	e.holds[hold].hasMore = true
	signal(e.holds[hold].changed)
}

func (e *engine) OnRevoked(hold uint32) { e.holds[hold].copies, e.holds[hold].hasMore = nil, false }

func (e *engine) OnTook(hold uint32, round uint64, event []byte) {
	e.holds[hold].took, e.holds[hold].tookRound = decode(event, &wire.Followed{}), round
}

func (e *engine) OnLost(hold uint32, cause []byte) {
	e.holds[hold].lose(errorFrom(ErrHoldLost, decode(cause, &wire.Error{})))
}
