package runnel

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"runnel/internal/wire"
)

// PoolOptions are a member's terms.
type PoolOptions struct {
	// Prefix limits the member to channels whose names start so.
	Prefix string
	// Concurrency is how many loans the member may have at once. The default is 16.
	Concurrency uint32
	// Deadline recalls a loan that has gone so long without a commit or an Extend. The default is 30 s.
	Deadline time.Duration
	// Turn ends a loan after so many messages, so that other channels get theirs. The default is 64.
	Turn uint32
}

// A Pool is one member of a worker pool. Each channel that has unread messages and no holder is lent to one member.
type Pool struct {
	engine  *engine
	id      uint64
	changed chan struct{}
	// lent is the core's answer to a TakeLoan, during that exchange.
	lent *Loan
	// ended is [io.EOF] if the application wanted the member to leave.
	ended error
}

// A Loan is a hold that a pool has lent, with the methods of a [Hold].
//
// Its messages end when a commit has caught up with the channel or used up the turn, or when the channel is
// suspended or failed. So a Commit may end the loan: use CommitAndSuspend to do both.
type Loan struct {
	holding
	attempt    int
	hasHandler bool
}

// Join makes this client a member of the pool of its topic and group.
func (c *Client) Join(options PoolOptions) (*Pool, error) {
	e := c.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closedBy != nil {
		return nil, e.closedBy
	}
	e.lastMember++
	pool := &Pool{engine: e, id: e.lastMember, changed: make(chan struct{}, 1)}
	e.pools[pool.id] = pool
	const keepsAlive = false
	e.commands.Join(pool.id, c.topic, c.group, []byte(options.Prefix), cmp.Or(options.Concurrency, 16),
		loanMillis(cmp.Or(options.Deadline, 30*time.Second)), cmp.Or(options.Turn, 64), keepsAlive)
	if e.exchange(); pool.ended != nil && !errors.Is(pool.ended, io.EOF) {
		return nil, pool.ended
	}
	return pool, nil
}

// Next waits for a loan, which takes up room until it is closed. It returns [io.EOF] once the pool or its client is closed.
func (p *Pool) Next(ctx context.Context) (*Loan, error) {
	return await(ctx, p.engine, p.changed, func() (loan *Loan, isTaken bool, err error) {
		if p.ended == nil {
			p.engine.commands.TakeLoan(p.id)
			p.engine.exchange()
		}
		if loan, p.lent = p.lent, nil; loan != nil {
			return loan, true, nil
		}
		return nil, false, p.ended
	})
}

// Run calls handle with each loan in a goroutine of its own, and closes the loan when it returns. If it returns an
// error, that is logged and the loan is failed, so its first uncommitted message comes again after a back-off.
// An error that comes from an outage of the cluster counts as no attempt.
//
// A handler's context ends if its loan is overrun or taken away, or if ctx ends. In that case its error counts as no attempt.
// To stop without interrupting handlers, close the pool, and Run returns nil. It always waits for the handlers.
func (p *Pool) Run(ctx context.Context, handle func(context.Context, *Loan) error) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer p.Close()
	for {
		loan, err := p.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handlers.Go(func() { loan.run(ctx, handle) })
	}
}

// Close takes no more loans. Those that the application has stay its own.
func (p *Pool) Close() {
	p.engine.report(func() {
		if p.ended == nil {
			p.engine.commands.Leave(p.id)
			p.end(io.EOF)
		}
	})
}

func (p *Pool) end(cause error) {
	p.ended = cause
	delete(p.engine.pools, p.id)
	signal(p.changed)
}

// Attempt says which attempt at its first message this loan is: 1, plus each failure and worker's death so far.
func (l *Loan) Attempt() int { return l.attempt }

// Extend starts the deadline afresh, as a commit does. A deadline above 0 is the loan's from now on.
func (l *Loan) Extend(ctx context.Context, deadline time.Duration) error {
	_, err := l.ask(ctx, &wire.Call{Kind: &wire.Call_Extend{Extend: loanMillis(deadline)}})
	return err
}

// Close gives the loan back. In a handler of [Pool.Run] it does nothing, so that Run can still fail the loan.
func (l *Loan) Close() {
	if !l.hasHandler {
		l.release()
	}
}

func (l *Loan) release() {
	l.engine.report(func() {
		if !l.isLetGo {
			l.engine.commands.Release(l.id)
			l.letGo()
		}
	})
}

func (l *Loan) run(ctx context.Context, handle func(context.Context, *Loan) error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer l.release()
	l.hasHandler = true
	l.engine.mu.Lock()
	l.onLost = func(cause *Error) {
		if cause.Code != "LOAN_ENDED" {
			cancel(cause)
		}
	}
	if l.lost != nil {
		l.onLost(l.lost)
	}
	l.engine.mu.Unlock()
	// Whatever becomes of these calls, the uncommitted messages come again.
	switch err := handle(ctx, l); {
	case err == nil || ctx.Err() != nil:
	case l.engine.isOutage(err):
		l.engine.config.Logger.Warn("runnel: the cluster failed a handler", "channel", l.channel, "error", err)
		l.Suspend(context.WithoutCancel(ctx), outagePause)
	default:
		l.engine.config.Logger.Error("runnel: a handler failed", "channel", l.channel, "error", err)
		l.Fail(context.WithoutCancel(ctx), err.Error())
	}
}

// outagePause is how long a channel waits if the cluster has failed its handler.
const outagePause = time.Second

// isOutage reports whether the cluster is to blame for an error. A quota or an ended context may be the job's own doing.
func (e *engine) isOutage(err error) bool {
	switch err := err.(type) {
	case *Error:
		if err == nil || err.origin != e || err.cause != nil {
			return false
		}
		switch cmp.Or(err.earlierCode, err.Code) {
		case "OVERLOADED", "DISK_FULL", "UNAVAILABLE", "DEADLINE", "SESSION_FORGOTTEN", "UNAUTHENTICATED", "TOKEN_EXPIRED":
			return true
		}
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), e.isOutage)
	case interface{ Unwrap() error }:
		return e.isOutage(err.Unwrap())
	}
	return false
}

func loanMillis(deadline time.Duration) uint32 { return uint32(min(millis(deadline), math.MaxUint32)) }

func (e *engine) OnLendable(member uint64) {
	if pool := e.pools[member]; pool != nil {
		signal(pool.changed)
	}
}

func (e *engine) OnLent(member uint64, hold uint32, channel, held []byte) {
	loan := &Loan{holding: holding{channel: string(channel)}}
	loan.attempt = int(decode(held, &wire.Held{}).Paused.GetAttempts()) + 1
	loan.begin(e, hold, held)
	e.pools[member].lent = loan
}

func (e *engine) OnDismissed(member uint64, cause []byte) {
	pool, failure := e.pools[member], errorFrom(ErrRefused, decode(cause, &wire.Error{}))
	if pool != nil && failure.Code == "CLOSED" {
		pool.end(io.EOF)
	} else if pool != nil {
		pool.end(failure)
	}
}

// OnUndone needs no action, because a handler cannot give its loan back before it has failed.
func (e *engine) OnUndone(uint32, uint64, uint64) {}
