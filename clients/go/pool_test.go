package runnel

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"runnel/internal/wire"
)

func TestOnlyTheClustersFailuresAreOutages(t *testing.T) {
	e := &engine{}
	for err, want := range map[error]bool{
		fmt.Errorf("committing: %w", &Error{Kind: ErrUnknown, Code: "DEADLINE", origin: e}):                       true,
		&Error{Kind: ErrRefused, Code: "UNAVAILABLE", origin: &engine{}}:                                          false,
		&Error{Kind: ErrRefused, Code: "QUOTA_EXCEEDED", origin: e}:                                               false,
		unsent(context.DeadlineExceeded):                                                                          false,
		errors.Join(errors.New("a"), &Error{Code: "EARLIER_SEND_REFUSED", earlierCode: "UNAVAILABLE", origin: e}): true,
		errors.New("a bad job"): false,
	} {
		if e.isOutage(err) != want {
			t.Errorf("isOutage(%v) is not %v", err, want)
		}
	}
}

func TestAWritersAndATailsFailuresAreTheirClients(t *testing.T) {
	wait, tail := &call{done: make(chan struct{})}, &tailing{}
	e := &engine{calls: map[uint64]*call{1: wait}, tails: map[uint64]*tailing{2: tail}}
	e.end(1, refusal(wire.Code_UNAVAILABLE, "no leader"))
	cause, _ := encode(&wire.Error{Code: wire.Code_UNAVAILABLE}, 0)
	e.OnTailEnded(2, cause)
	if !e.isOutage(wait.failure.as(ErrUnknown)) || !e.isOutage(tail.failure) {
		t.Error("one of them counts as an attempt")
	}
}
