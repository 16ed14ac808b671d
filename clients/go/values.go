package runnel

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"runnel/internal/wire"
)

// A Position is a message's place in its channel. The zero value comes before every message.
type Position struct {
	// Life is higher each time the channel's name is used again, after expiry or deletion.
	Life uint64
	// Seq counts the life's messages from 1.
	Seq uint64
}

// Compare returns -1 if p comes before other, 0 if they are the same, and +1 otherwise.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Life, other.Life), cmp.Compare(p.Seq, other.Seq))
}

// Next returns the position after p in the same life.
func (p Position) Next() Position { return Position{p.Life, p.Seq + 1} }

// String returns a text that sorts as the positions do.
func (p Position) String() string { return fmt.Sprintf("%016d-%016d", p.Life, p.Seq) }

// MarshalText returns the text of [Position.String].
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads LIFE-SEQ, such as 7-42.
func (p *Position) UnmarshalText(text []byte) error {
	first, second, _ := strings.Cut(string(text), "-")
	life, lifeErr := strconv.ParseUint(first, 10, 53)
	seq, seqErr := strconv.ParseUint(second, 10, 53)
	if lifeErr != nil || seqErr != nil {
		return refusal(wire.Code_BAD_REQUEST, "a position is LIFE-SEQ, such as 7-42, and %q is not", text)
	}
	*p = Position{life, seq}
	return nil
}

func (p Position) wire() *wire.Position { return &wire.Position{Life: p.Life, Seq: p.Seq} }

func positionFrom(from *wire.Position) Position { return Position{from.GetLife(), from.GetSeq()} }

// A Header travels with a message. Names may repeat.
type Header struct {
	Name  string
	Value []byte
}

// A Message is one message of a channel. Its bytes belong to the application.
type Message struct {
	Position Position
	Body     []byte
	Headers  []Header
	// Time is when the broker took the message.
	Time time.Time
	// Round rises whenever a hold's uncommitted messages are handed back. It is 0 for a message that was read.
	Round uint64
	// Generation is set by [Client.Tail] and [Client.Replay]. Store it with the position, for [TailOptions].
	Generation uint64
}

func headersFrom(from []*wire.Header) (headers []Header) {
	for _, header := range from {
		headers = append(headers, Header{header.Name, header.Value})
	}
	return headers
}

func messageFrom(from *wire.Message, round uint64) Message {
	return Message{positionFrom(from.Position), from.Body, headersFrom(from.Headers), timeFrom(from.Time), round, 0}
}

// Paused says why a group gets no deliveries from a channel. It is the zero value if the group does.
type Paused struct {
	// SuspendedUntil is in the year 9999 if only a resume ends the suspension.
	SuspendedUntil time.Time
	// RetryAt is the end of the back-off after a failure.
	RetryAt time.Time
	// Attempts counts the failures since the committed position last advanced.
	Attempts int
	// Parked says that the attempts are used up, and only an operator can go on.
	Parked bool
}

func pausedFrom(from *wire.Paused) Paused {
	return Paused{timeFrom(from.GetSuspendedUntil()), timeFrom(from.GetRetryAt()), int(from.GetAttempts()), from.GetParked()}
}

// ChannelInfo describes a channel as it is now.
type ChannelInfo struct {
	Exists, Closed bool
	// Abandoned says that the channel closed because its writer fell silent, so its messages may be only the start.
	Abandoned bool
	// First and Last are the oldest retained message and the newest one.
	First, Last Position
	Groups      map[string]GroupInfo
	// Shard holds the channel, and Leader is the node that leads that shard.
	Shard, Leader uint32
}

// GroupInfo says where one group stands in a channel.
type GroupInfo struct {
	Committed Position
	Unread    uint64
	// Holder is the name of the holder's client, or empty.
	Holder string
	Paused Paused
	// FailureReason says why the latest attempt failed.
	FailureReason string
}

func channelFrom(from *wire.ChannelInfo) ChannelInfo {
	groups := make(map[string]GroupInfo)
	for _, group := range from.GetGroups() {
		committed, paused := positionFrom(group.Committed), pausedFrom(group.Paused)
		groups[group.Name] = GroupInfo{committed, group.Unread, group.GetHolder(), paused, group.FailureReason}
	}
	first, last := positionFrom(from.GetFirst()), positionFrom(from.GetLast())
	closed, abandoned := from.GetForm().GetClosed(), from.GetForm().GetAbandoned()
	return ChannelInfo{from.GetExists(), closed, abandoned, first, last, groups, from.GetShard(), from.GetLeader()}
}

func timeFrom(unixMillis uint64) time.Time {
	const year9999 = 253_370_764_800_000
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(min(unixMillis, year9999)))
}

// millis rounds up, so that no wait ends earlier than was asked. A negative span counts as 0.
func millis(span time.Duration) uint64 {
	return (uint64(max(span, 0)) + 999_999) / 1_000_000
}
