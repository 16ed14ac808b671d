package runnel_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"runnel"
)

func TestThePromisesHoldThroughLeaderKillsAndAFreeze(t *testing.T) {
	t.Parallel()
	w := startWorkload(startCluster(t))
	for round, fault := range []string{"crash", "pause", "crash", "crash"} {
		w.awaitProgress()
		leader := int(must(w.clients[0].Inspect(t.Context(), channels[round])).Leader)
		w.record("fault", `"at":%d,"kind":%q,"detail":"node %d"`, now(), fault, leader)
		if fault == "crash" {
			w.kill(leader)
		} else {
			check(w.nodes[leader].Process.Signal(syscall.SIGSTOP))
		}
		for _, channel := range channels {
			must(w.clients[1].Inspect(t.Context(), channel))
		}
		w.awaitProgress()
		if fault == "crash" {
			w.start(leader)
		} else {
			check(w.nodes[leader].Process.Signal(syscall.SIGCONT))
		}
		w.wait()
		w.record("healed", `"at":%d`, now())
	}
	w.judge("1.", "2.", "3.", "4.", "5.", "6.", "7.")
}

// The clients know only the founders' addresses. No fault is recorded, so none excuses anything.
func TestThePromisesHoldWhileAllNodesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	w := startWorkload(cluster)
	quiet := must(w.clients[0].Attach(t.Context(), "quiet"))
	for old := 1; old <= 3; old++ {
		w.awaitProgress()
		w.start(old + 3)
		until(t, func() bool {
			status, _ := exec.Command(program, "cluster", "status", "--servers", w.address(old)).Output()
			return regexp.MustCompile(fmt.Sprintf(`(?m)^ *%d .*%s`, old+3, w.address(old+3))).Match(status)
		})
		w.run(fmt.Sprint("node remove ", old))
		w.kill(old)
	}
	equal(t, must(w.clients[1].Send(t.Context(), "quiet", nil)), must(quiet.Next(t.Context())).Position)
	w.judge("1.", "2.", "4.", "5.")
}

var held, lent = names("held-"), names("lent-")
var channels = slices.Concat(held, lent)

func names(prefix string) (all []string) {
	for index := range 24 {
		all = append(all, fmt.Sprint(prefix, index))
	}
	return all
}

// These are the things that a workload must do several times before each fault, and during it.
const (
	sends = iota
	commits
	takeovers
	suspends
	failures
	loans
	extends
	kindsCounted
)

// A workload makes calls of every kind. It ignores their errors, because `runnel check` judges the recorded outcomes.
type workload struct {
	*cluster
	history         *os.File
	clients         []*runnel.Client
	counts          [kindsCounted]atomic.Int64
	lastBody        atomic.Int64
	isCalm          atomic.Bool
	load, consumers sync.WaitGroup
}

func startWorkload(cluster *cluster) *workload {
	w := &workload{cluster: cluster, history: must(os.CreateTemp("", "runnel-*.history"))}
	w.Cleanup(func() { w.isCalm.Store(true) })
	w.record("header", `"format":1,"clock_tolerance_us":0,"cluster_tolerance_us":400000,"patience_us":20000000`)
	w.record("topic", `"name":"default","groups":["default"],"idle_ms":3600000,"history_ms":3600000,`+
		`"max_attempts":0,"backoff_ms":1000,"max_backoff_ms":60000`)
	// One client has a window so small that credit matters.
	for _, window := range []uint32{300, 0, 0} {
		w.clients = append(w.clients, w.client(runnel.Config{History: w.history, Window: window}))
	}
	for _, client := range w.clients[:2] {
		pool := must(client.Join(runnel.PoolOptions{Prefix: "lent-", Concurrency: 3, Turn: 8}))
		w.consumers.Go(func() {
			pool.Run(w.Context(), func(_ context.Context, loan *runnel.Loan) error {
				w.count(loans, nil)
				w.consume(loan)
				return nil
			})
		})
	}
	for _, channel := range held {
		check(w.takeOver(channel, patience))
	}
	w.repeat(15, w.send)
	w.repeat(60, func() { w.takeOver(pick(held), pick([]time.Duration{2e6, patience, patience, patience, patience})) })
	w.repeat(150, w.operate)
	// The checker cannot judge a suspension that is shorter than twice its tolerance for the cluster's clock.
	w.repeat(500, func() { pick(w.clients).Suspend(w.Context(), pick(channels), 2*time.Second) })
	return w
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }

func now() int64 { return time.Now().UnixMicro() }

func (w *workload) record(kind, fields string, values ...any) {
	must(fmt.Fprintf(w.history, "{%q:{%s}}\n", kind, fmt.Sprintf(fields, values...)))
}

func (w *workload) count(kind int, err error) {
	if err == nil {
		w.counts[kind].Add(1)
	}
}

func (w *workload) repeat(pauseMillis int, step func()) {
	w.load.Go(func() {
		for ; !w.isCalm.Load(); time.Sleep(time.Duration(pauseMillis) * time.Millisecond) {
			w.load.Go(step)
		}
	})
}

// send pipelines four messages, and cancels the last before it leaves or on its way.
func (w *workload) send() {
	client, channel := pick(w.clients), pick(channels)
	body := func() []byte { return fmt.Append(nil, w.lastBody.Add(1)) }
	writer := client.Writer(w.Context(), channel)
	for range 3 {
		writer.Write(body())
	}
	ctx, cancel := context.WithCancel(w.Context())
	time.AfterFunc(pick([]time.Duration{0, rand.N(4 * time.Millisecond)}), cancel)
	client.Send(ctx, channel, body())
	w.count(sends, writer.Close())
}

func (w *workload) takeOver(channel string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(w.Context(), timeout)
	defer cancel()
	hold, err := pick(w.clients).Attach(ctx, channel)
	if w.count(takeovers, err); err == nil {
		w.consumers.Go(func() { w.consume(hold) })
	}
	return err
}

func (w *workload) operate() {
	client, channel := pick(w.clients), pick(channels)
	client.Suspend(w.Context(), channel, 200*time.Millisecond)
	if rand.N(2) == 0 {
		client.Resume(w.Context(), channel)
	}
	client.Inspect(w.Context(), channel)
}

type holder interface {
	Next(context.Context) (runnel.Message, error)
	Commit(context.Context, runnel.Position) error
	CommitSoon(runnel.Position)
	Suspend(context.Context, time.Duration) (runnel.Paused, error)
	CommitAndSuspend(context.Context, runnel.Position, time.Duration) (runnel.Paused, error)
	Fail(context.Context, string) (runnel.Paused, error)
	Close()
}

func (w *workload) consume(hold holder) {
	defer hold.Close()
	for ctx := w.Context(); ; {
		message, err := hold.Next(ctx)
		luck := rand.N(20)
		if w.isCalm.Load() {
			luck = 19
		}
		if loan, isLoan := hold.(*runnel.Loan); isLoan && luck == 3 {
			w.count(extends, loan.Extend(ctx, 20*time.Second))
		}
		switch {
		case err != nil:
			return
		case luck == 0:
			w.count(suspends, errorOf(hold.Suspend(ctx, 100*time.Millisecond)))
		case luck == 1:
			w.count(suspends, errorOf(hold.CommitAndSuspend(ctx, message.Position, 100*time.Millisecond)))
		case luck == 2:
			w.count(failures, errorOf(hold.Fail(ctx, "")))
		case luck%2 == 0:
			hold.CommitSoon(message.Position)
		default:
			w.count(commits, hold.Commit(ctx, message.Position))
		}
	}
}

func (w *workload) awaitProgress() {
	var goals [kindsCounted]int64
	for kind := range goals {
		goals[kind] = w.counts[kind].Load() + 5
	}
	for kind, goal := range goals {
		until(w, func() bool { return w.counts[kind].Load() >= goal })
	}
}

// judge ends the load. The history must pass, and must have put these promises to the test.
func (w *workload) judge(promises ...string) {
	w.awaitProgress()
	w.isCalm.Store(true)
	w.load.Wait()
	// An attach that timed out may have displaced a holder, and then been given back.
	for _, channel := range held {
		for _, client := range w.clients {
			check(client.Resume(w.Context(), channel))
		}
		check(w.takeOver(channel, patience))
	}
	for _, channel := range channels {
		until(w, func() bool { return must(w.clients[2].Inspect(w.Context(), channel)).Groups["default"].Unread == 0 })
		for _, err := range w.clients[2].Replay(w.Context(), channel, runnel.Oldest()) {
			check(err)
		}
	}
	w.record("end", `"at":%d`, now())
	for _, client := range w.clients {
		client.Close()
	}
	w.consumers.Wait()
	check(w.history.Close())
	verdicts := w.run("check " + w.history.Name())
	for _, rule := range append(promises, "A refused call", "inspect", "read", "fail", "A loan", "A pool") {
		if !regexp.MustCompile("(?m)^ +" + rule + " .* held").MatchString(verdicts) {
			w.Fatalf("%q was not shown in %s:\n%s", rule, w.history.Name(), verdicts)
		}
	}
	check(os.Remove(w.history.Name()))
}
