package runnel

import (
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestOnlyTheClustersFailuresAreOutages(t *testing.T) {
	e := &engine{}
	for err, want := range map[error]bool{
		fmt.Errorf("committing: %w", &Error{Kind: ErrUnknown, Code: "DEADLINE", origin: e}): true,
		&Error{Kind: ErrRefused, Code: "UNAVAILABLE", origin: &engine{}}:                    false,
		&Error{Kind: ErrRefused, Code: "QUOTA_EXCEEDED", origin: e}:                         false,
		unsent(context.DeadlineExceeded):                                                    false,
		errors.New("a bad job"):                                                             false,
	} {
		if e.isOutage(err) != want {
			t.Errorf("isOutage(%v) is not %v", err, want)
		}
	}
}
