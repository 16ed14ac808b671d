package runnel

import (
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestOnlyTheClustersFailuresAreOutages(t *testing.T) {
	for err, want := range map[error]bool{
		fmt.Errorf("committing: %w", &Error{Kind: ErrUnknown, Code: "DEADLINE"}): true,
		&Error{Kind: ErrRefused, Code: "QUOTA_EXCEEDED"}:                         false,
		unsent(context.DeadlineExceeded):                                         false,
		errors.New("a bad job"):                                                  false,
	} {
		if isOutage(err) != want {
			t.Errorf("isOutage(%v) is not %v", err, want)
		}
	}
}
