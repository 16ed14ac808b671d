package runnel

import (
	"errors"
	"fmt"
	"time"

	"runnel/internal/wire"
)

// Every [Error] matches exactly one of these with [errors.Is].
var (
	// ErrRefused says that the call certainly had no effect, and never will.
	ErrRefused = errors.New("refused")
	// ErrUnknown says that the call may have taken effect, or may yet, though not after a later call on its channel.
	ErrUnknown = errors.New("outcome unknown")
	// ErrHoldLost says that a hold is over, most often because a newer attach has taken the channel.
	ErrHoldLost = errors.New("hold lost")
)

// An Error is how a call or a hold fails. If a context ended the call, the error also matches the context's error.
type Error struct {
	// Kind is [ErrRefused], [ErrUnknown] or [ErrHoldLost].
	Kind error
	// Code is stable, such as "DISPLACED". docs/reference/errors.md lists the codes.
	Code string
	// Message is for people.
	Message string
	// RetryAfter says when a refused call is worth making again. It is 0 if that is not known.
	RetryAfter time.Duration

	cause error
	// origin is the engine whose call has ended with the error.
	origin *engine
	// earlierCode is that of the earlier send, with EARLIER_SEND_REFUSED.
	earlierCode string
}

func (e *Error) Error() string {
	return fmt.Sprintf("runnel: %v: %s (%s)", e.Kind, e.Message, e.Code)
}

// Is reports whether target is the error's Kind.
func (e *Error) Is(target error) bool { return target == e.Kind }

// Unwrap returns the error of the context that ended the call, if one did.
func (e *Error) Unwrap() error { return e.cause }

func (e *Error) as(kind error) *Error {
	return &Error{Kind: kind, Code: e.Code, Message: e.Message, origin: e.origin}
}

func refusal(code wire.Code, format string, values ...any) *Error {
	return &Error{Kind: ErrRefused, Code: code.String(), Message: fmt.Sprintf(format, values...)}
}

// unsent is the failure of a call whose context ended before it was made.
func unsent(cause error) *Error {
	failure := refusal(wire.Code_UNAVAILABLE, "%v", cause)
	failure.cause = cause
	return failure
}

func errorFrom(kind error, from *wire.Error) *Error {
	retryAfter := time.Duration(from.GetRetryAfter()) * time.Millisecond
	failure := &Error{Kind: kind, Code: from.Code.String(), Message: from.Message, RetryAfter: retryAfter}
	if from.CausedBy != nil {
		failure.earlierCode = from.GetCausedBy().String()
	}
	return failure
}
