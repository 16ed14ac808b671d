package runnel

import (
	"context"
	"iter"
	"time"

	"runnel/internal/wire"
)

// A Start says where a read begins. A read is refused with NOT_HELD if the message at its start has gone.
type Start struct {
	read *wire.Read
}

// Oldest starts at the oldest retained message. It is the zero value.
func Oldest() Start { return Start{} }

// AnyGeneration is the generation for a position that is known to be from after the last restore or salvage, such as
// one that a send or a delivery has just given. [FromStored] does not check it.
const AnyGeneration uint64 = 1<<53 - 1

// From starts at the first message at or after a position. The read is refused with NOT_HELD if a restore or a salvage
// may have given out the position before it twice.
func From(first Position) Start { return Start{&wire.Read{Start: &wire.Read_From{From: first.wire()}}} }

// FromStored is like [From], for a position from a page of that generation. The read is refused with NOT_HELD
// if a restore or a salvage has undone what came before the position.
func FromStored(first Position, generation uint64) Start {
	start := From(first)
	start.read.Generation = &generation
	return start
}

// Since starts at the first message that was sent at or after a time.
func Since(moment time.Time) Start {
	return Start{&wire.Read{Start: &wire.Read_Since{Since: uint64(max(moment.UnixMilli(), 0))}}}
}

// Last starts so many messages before the end.
func Last(count uint64) Start { return Start{&wire.Read{Start: &wire.Read_Last{Last: count}}} }

// A Page is a run of a channel's messages.
type Page struct {
	Messages []Message
	// End is the channel's last position when it was read.
	End Position
	// Generation is to be stored with any of these positions that you store, for [FromStored].
	Generation uint64
}

// Next returns where the next page starts, unless this one reaches the end.
func (p Page) Next() (start Start, hasMore bool) {
	last := p.End
	if len(p.Messages) > 0 {
		last = p.Messages[len(p.Messages)-1].Position
	}
	return FromStored(last.Next(), p.Generation), last.Compare(p.End) < 0
}

// Replay reads until it has reached the channel's end, and asks one page ahead. An error ends the sequence.
func (c *Client) Replay(ctx context.Context, channel string, start Start) iter.Seq2[Message, error] {
	return c.tail(ctx, &wire.Call{Topic: c.topic, Channel: []byte(channel), Kind: start.reading(0)})
}

func (s Start) reading(limit uint32) *wire.Call_Read {
	read := &wire.Read{Limit: limit}
	if s.read != nil {
		read.Start, read.Generation = s.read.Start, s.read.Generation
	}
	return &wire.Call_Read{Read: read}
}

// Read returns one page, and moves no position. A page has at most limit messages, unless that is 0.
// It never has more than 1,000, or much more than 1 MiB.
func (c *Client) Read(ctx context.Context, channel string, start Start, limit uint32) (Page, error) {
	call, err := c.ask(ctx, channel, &wire.Call{Kind: start.reading(limit)}, nil)
	from := call.answer.GetPage()
	page := Page{make([]Message, len(from.GetMessages())), positionFrom(from.GetEnd()), from.GetGeneration()}
	for index, message := range from.GetMessages() {
		page.Messages[index] = messageFrom(message, 0)
	}
	return page, err
}
