package runnel

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASlowLookupsAnswerIsKeptAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var known names
		isAsked := func(takes time.Duration) (wasAsked bool) {
			known.lookUp(t.Context(), "broker.test", func(context.Context, string) ([]string, error) {
				wasAsked = true
				time.Sleep(takes)
				return []string{"127.0.0.1"}, nil
			})
			return wasAsked
		}
		if !isAsked(0) || !isAsked(5*time.Second) || isAsked(0) {
			t.Fatal("only the slow answer must serve the next attempt")
		}
		if time.Sleep(answerLifetime + time.Second); !isAsked(0) {
			t.Fatal("the answer is kept for ever")
		}
	})
}
