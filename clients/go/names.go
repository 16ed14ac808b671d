package runnel

import (
	"context"
	"sync"
	"time"
)

const (
	// slowLookup is how long a lookup must take for its answer to be kept, since the attempt to connect may be over.
	slowLookup = time.Second
	// answerLifetime is longer than any pause between attempts.
	answerLifetime = 15 * time.Second
)

// names keeps the answers of slow lookups for the next attempts to connect.
type names struct{ kept sync.Map }

// lookUp needs a context that outlasts the attempt.
func (n *names) lookUp(ctx context.Context, host string, ask func(context.Context, string) ([]string, error)) ([]string, error) {
	if found, isKept := n.kept.Load(host); isKept {
		return found.([]string), nil
	}
	began := time.Now()
	found, err := ask(ctx, host)
	if err == nil && time.Since(began) >= slowLookup {
		n.kept.Store(host, found)
		time.AfterFunc(answerLifetime, func() { n.kept.Delete(host) })
	}
	return found, err
}
