// Package runnel is the client of Runnel, a message broker in which every conversation has its own resumable channel.
//
// Every call ends by its context's deadline, or else within [Config.Timeout]. It is then ok, refused or unknown:
// see [ErrRefused] and [ErrUnknown]. Until then the client retries it through failovers, and it takes effect once.
package runnel

import (
	"context"
	"time"

	"runnel/internal/wire"
)

// A Client is a connection to a cluster. It is safe for concurrent use, and one serves a whole process.
type Client struct {
	engine       *engine
	topic, group []byte
}

// Connect makes a client, and waits until a node has welcomed it. The context limits only that wait.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	e, err := newEngine(config)
	if err != nil {
		return nil, err
	}
	client := &Client{engine: e}
	if _, err := client.ask(ctx, "", &wire.Call{}, nil); err != nil {
		e.report(func() { e.commands.Abort(false) })
		return nil, err
	}
	return client, nil
}

// Close refuses new calls, ends holds and pools, waits up to [Config.Timeout] for calls, and disconnects.
// It also closes the clients that [Client.Topic] and [Client.Group] have returned.
func (c *Client) Close() {
	c.engine.report(func() { c.engine.commands.Close() })
	<-c.engine.running.Done()
}

// Topic returns a view of the client whose calls are for that topic. An empty name is the topic "default".
func (c *Client) Topic(name string) *Client { return &Client{c.engine, []byte(name), c.group} }

// Group returns a view of the client whose calls are for that consumer group.
// Without a name, holds and pools are for the group "default", and Suspend and Resume are for every group.
func (c *Client) Group(name string) *Client { return &Client{c.engine, c.topic, []byte(name)} }

// Send appends a message to a channel, which appears on its first send. It returns the message's position once
// that is synced on 2 of 3 replicas. To send many without waiting for each, use [Client.Writer].
func (c *Client) Send(ctx context.Context, channel string, body []byte, headers ...Header) (Position, error) {
	e := c.engine
	encoded, failure := encodeHeaders(headers, len(c.topic)+len(channel)+len(body))
	if failure != nil {
		return Position{}, failure
	}
	sent, err := e.do(ctx, func(call *call) *Error {
		e.commands.Send(call.id, call.madeAt, call.timeout, c.topic, []byte(channel), body, encoded)
		return nil
	})
	if sent.failure != nil {
		e.report(func() { e.commands.Seen(sent.id) })
	}
	return sent.position, err
}

// CloseChannel closes a channel behind the sends made before, and returns its last position.
// Later sends are refused with CHANNEL_CLOSED, and each holder's loop ends after the last message.
func (c *Client) CloseChannel(ctx context.Context, channel string) (Position, error) {
	return c.appendNothing(ctx, channel, &wire.Append{Form: &wire.Form{Closed: true}})
}

// A Form is what a channel is made with. Its zero value is that of a channel which a send has made.
type Form struct {
	// ContentType is what readers over HTTP get, such as "application/json". Without one, their events are in base64.
	ContentType string
	// TTL lets the channel go after so long without activity, if that is sooner than its topic would.
	TTL time.Duration
	// AbandonAfter closes the channel after so long without a message, so that its readers do not wait for a dead writer.
	AbandonAfter time.Duration
}

// Create makes an empty channel, and returns its last position. If the channel exists in this form, that changes nothing.
// If it exists in another, the call is refused with OTHER_FORM.
func (c *Client) Create(ctx context.Context, channel string, form Form) (Position, error) {
	if form.TTL < 0 || form.AbandonAfter < 0 {
		return Position{}, refusal(wire.Code_BAD_REQUEST, "a form's spans must not be negative")
	}
	wanted := &wire.Form{ContentType: form.ContentType, AbandonAfter: millis(form.AbandonAfter)}
	if form.TTL != 0 {
		wanted.Expiry = &wire.Form_Ttl{Ttl: millis(form.TTL)}
	}
	return c.appendNothing(ctx, channel, &wire.Append{Mode: wire.Append_NEW, Form: wanted})
}

func (c *Client) appendNothing(ctx context.Context, channel string, terms *wire.Append) (Position, error) {
	appended, err := c.ask(ctx, channel, &wire.Call{Kind: &wire.Call_Append{Append: terms}}, nil)
	if appended.failure != nil {
		c.engine.report(func() { c.engine.commands.Seen(appended.id) })
	}
	return positionFrom(appended.answer.GetAppended().GetEnd()), err
}

func (e *engine) OnUnmet(id uint64, cause, _ []byte) {
	e.end(id, errorFrom(ErrRefused, decode(cause, &wire.Error{})))
}

// Inspect describes a channel as it is now, whether it exists or not. That does not count as activity.
func (c *Client) Inspect(ctx context.Context, channel string) (ChannelInfo, error) {
	inspected, err := c.ask(ctx, channel, &wire.Call{Kind: &wire.Call_Inspect{Inspect: &wire.Empty{}}}, nil)
	return channelFrom(inspected.answer.GetChannel()), err
}

// Delete removes a channel with its messages. It is refused while anything is unread, unless it is forced.
func (c *Client) Delete(ctx context.Context, channel string, force bool) error {
	_, err := c.ask(ctx, channel, &wire.Call{Kind: &wire.Call_Delete{Delete: &wire.Delete{Force: force}}}, nil)
	return err
}

// Suspend stops a channel's delivery for a span, as an operator. A holder cannot lift or shorten that.
func (c *Client) Suspend(ctx context.Context, channel string, span time.Duration) (Paused, error) {
	suspended, err := c.ask(ctx, channel, suspension(span, nil), nil)
	return pausedFrom(suspended.answer.GetPaused()), err
}

// Resume ends a suspension, a back-off or parking, as an operator.
func (c *Client) Resume(ctx context.Context, channel string) error {
	_, err := c.ask(ctx, channel, resumption(), nil)
	return err
}

// ask makes a call that has no command of its own. Only an attach has a hold.
func (c *Client) ask(ctx context.Context, channel string, request *wire.Call, hold *holding) (*call, error) {
	request.Topic, request.Channel = c.topic, []byte(channel)
	switch request.Kind.(type) {
	case *wire.Call_Attach, *wire.Call_Suspend, *wire.Call_Resume:
		request.Group = c.group
	}
	data, failure := encode(request, 0)
	if failure != nil {
		return &call{}, failure
	}
	return c.engine.do(ctx, func(call *call) *Error {
		call.hold = hold
		c.engine.commands.Call(call.id, call.madeAt, call.timeout, data)
		return nil
	})
}

func suspension(span time.Duration, commit *wire.Position) *wire.Call {
	suspend := &wire.Suspend{End: &wire.Suspend_Duration{Duration: millis(span)}, Commit: commit}
	return &wire.Call{Kind: &wire.Call_Suspend{Suspend: suspend}}
}

func resumption() *wire.Call { return &wire.Call{Kind: &wire.Call_Resume{Resume: &wire.Empty{}}} }
