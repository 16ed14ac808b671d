package runnel_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"runnel"
)

func TestTheNewestHolderResumesAfterTheCommit(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startCluster(t)
	first, second := cluster.client(runnel.Config{}), cluster.client(runnel.Config{Name: "second"})
	old := must(first.Attach(ctx, "chat"))
	header := runnel.Header{Name: "role", Value: []byte("user")}
	must(first.Send(ctx, "chat", []byte("one")))
	last := must(first.Send(ctx, "chat", []byte("two"), header))
	check(old.Commit(ctx, must(old.Next(ctx)).Position))

	hold := must(second.Attach(ctx, "chat"))
	<-old.Done()
	fails(t, errorOf(old.Next(ctx)), runnel.ErrHoldLost, "DISPLACED")
	fails(t, old.Commit(ctx, last), runnel.ErrRefused, "DISPLACED")
	old.Close()
	message := must(hold.Next(ctx))
	equal(t, message.Position, last)
	equal(t, message.Headers, []runnel.Header{header})
	equal(t, must(first.Inspect(ctx, "chat")).Groups["default"].Holder, "second")

	equal(t, must(first.CloseChannel(ctx, "chat")), last)
	equal(t, errorOf(hold.Next(ctx)), io.EOF)
	hold.CommitSoon(last)
	check(hold.Detach(ctx))
	hold.Close()
	equal(t, must(first.Inspect(ctx, "chat")).Groups["default"], runnel.GroupInfo{Committed: last})
}

func TestASuspensionHoldsBackWhatIsBuffered(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), startCluster(t).client(runnel.Config{})
	hold := must(client.Attach(ctx, "chat"))
	for _, body := range []string{"one", "two", "three"} {
		must(client.Send(ctx, "chat", []byte(body)))
	}
	one, two := must(hold.Next(ctx)), must(hold.Next(ctx))
	paused := must(hold.CommitAndSuspend(ctx, one.Position, time.Hour))
	equal(t, time.Until(paused.SuspendedUntil).Round(10*time.Minute), time.Hour)
	brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	equal(t, errorOf(hold.Next(brief)), context.DeadlineExceeded)
	end := time.UnixMilli(time.Now().UnixMilli() + 7_200_000)
	equal(t, must(hold.SuspendUntil(ctx, end)).SuspendedUntil, end)
	check(hold.Resume(ctx))
	again := must(hold.Next(ctx))
	equal(t, again.Position, two.Position)
	equal(t, again.Round > two.Round, true)
}

func TestAHandlersErrorCountsAnAttemptAndAShutdownDoesNot(t *testing.T) {
	t.Parallel()
	client := startCluster(t).client(runnel.Config{Logger: slog.New(slog.DiscardHandler)})
	must(client.Send(t.Context(), "job", nil))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	attempts := make(chan int, 3)
	err := must(client.Join(runnel.PoolOptions{Concurrency: 1})).Run(ctx, func(ctx context.Context, loan *runnel.Loan) error {
		defer loan.Close()
		must(loan.Next(ctx))
		if attempts <- loan.Attempt(); len(attempts) == 3 {
			cancel()
		}
		return errors.New("out of ink")
	})
	equal(t, err, context.Canceled)
	equal(t, []int{<-attempts, <-attempts, <-attempts}, []int{1, 2, 3})
	equal(t, must(client.Inspect(t.Context(), "job")).Groups["default"].FailureReason, "out of ink")
	pool := must(client.Join(runnel.PoolOptions{}))
	equal(t, must(pool.Next(t.Context())).Attempt(), 3)
	client.Close()
	equal(t, errorOf(pool.Next(t.Context())), io.EOF)
}
