package runnel_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"runnel"
)

func TestTheExampleResumesWhereItLeftOff(t *testing.T) {
	t.Parallel()
	example := exec.Command("go", "run", "./example")
	example.Env = append(startCluster(t).environment(), "CGO_ENABLED=0")
	output, _ := example.CombinedOutput()
	equal(t, string(output), "You asked: When [reconnected] is high tide? \n")
}

func TestBadInputIsRefusedAndCostsTheClientNothing(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), startCluster(t).client(runnel.Config{})
	refused := func(err error, code string) { t.Helper(); fails(t, err, runnel.ErrRefused, code) }
	for _, name := range []string{"", "\xff", strings.Repeat("x", 256)} {
		refused(errorOf(client.Send(ctx, name, nil)), "BAD_NAME")
		refused(errorOf(client.Attach(ctx, name)), "BAD_NAME")
	}
	for _, size := range []int{1<<20 + 1, 64 << 20} {
		refused(errorOf(client.Send(ctx, "chat", make([]byte, size))), "MESSAGE_TOO_LARGE")
	}
	refused(errorOf(client.Send(ctx, "chat", nil, runnel.Header{Name: "\xff"})), "BAD_REQUEST")
	refused(errorOf(client.Topic("absent").Send(ctx, "chat", nil)), "UNKNOWN_TOPIC")
	refused(errorOf(client.Group("absent").Attach(ctx, "chat")), "UNKNOWN_GROUP")
	refused(errorOf(client.Topic("a b").Join(runnel.PoolOptions{})), "BAD_NAME")
	for _, config := range []runnel.Config{{Servers: []string{"nowhere"}}, {Cluster: "12"}, {Timeout: -1}, {Window: 17 << 20}} {
		refused(errorOf(runnel.Connect(ctx, config)), "BAD_REQUEST")
	}
	equal(t, must(client.Send(ctx, "chat", make([]byte, 1<<20))).Seq, 1)
	refused(client.Delete(ctx, "chat", false), "UNREAD")
	check(client.Delete(ctx, "chat", true))
	client.Close()
	refused(errorOf(client.Send(ctx, "chat", nil)), "CLOSED")
	refused(errorOf(client.Join(runnel.PoolOptions{})), "CLOSED")
}

func TestAContextEndsACallWithItsTrueOutcome(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	client := cluster.client(runnel.Config{})
	must(client.Send(t.Context(), "chat", []byte("first")))
	ctx, cancel := context.WithCancel(t.Context())
	writer := client.Writer(ctx, "other")
	for _, node := range cluster.nodes {
		check(node.Process.Signal(syscall.SIGSTOP))
		must(syscall.Wait4(node.Process.Pid, nil, syscall.WUNTRACED, nil))
	}
	time.AfterFunc(100*time.Millisecond, cancel)
	writer.Write(nil)
	matches(t, errorOf(client.Attach(ctx, "chat")), context.Canceled)
	matches(t, writer.Close(), context.Canceled, runnel.ErrUnknown)
	matches(t, errorOf(client.Send(ctx, "chat", []byte("refused"))), context.Canceled, runnel.ErrRefused)
	ctx, cancel = context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	writer = client.Writer(ctx, "other")
	writer.Write(nil)
	matches(t, writer.Close(), context.DeadlineExceeded, runnel.ErrUnknown)
	ctx, cancel = context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	matches(t, errorOf(client.Send(ctx, "other", nil)), context.DeadlineExceeded)
	for _, node := range cluster.nodes {
		check(node.Process.Signal(syscall.SIGCONT))
	}
	must(client.Send(t.Context(), "chat", []byte("last")))
	equal(t, bodies(t, client, "chat", runnel.Oldest()), []string{"first", "last"})
}

func TestAWritersMessagesAreReadBackInPages(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), startCluster(t).client(runnel.Config{})
	writer := client.Writer(ctx, "chat")
	var written []string
	for index := range 5_000 {
		written = append(written, fmt.Sprint(index, strings.Repeat(" ", index%7*400)))
		check(writer.Write([]byte(written[index])))
	}
	last := must(writer.Flush())
	check(writer.Close())
	fails(t, writer.Write(nil), runnel.ErrRefused, "CLOSED")
	equal(t, bodies(t, client, "chat", runnel.Oldest()), written)
	equal(t, bodies(t, client, "chat", runnel.Since(time.Time{})), written)
	equal(t, bodies(t, client, "chat", runnel.Last(1_500)), written[3_500:])
	var saved runnel.Position
	check(json.Unmarshal(must(json.Marshal(last)), &saved))
	equal(t, bodies(t, client, "chat", runnel.From(saved)), written[4_999:])
	page := must(client.Read(ctx, "chat", runnel.Oldest(), 2))
	equal(t, len(page.Messages), 2)
	equal(t, page.End, last)
}

func TestAWriterStoresNothingAfterARefusal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.run("topic create small --max-message-bytes 1000")
	client := cluster.client(runnel.Config{}).Topic("small")
	// The node refuses the first size, the core the second, and this package the third.
	for _, size := range []int{1_001, 1<<20 + 1, 3 << 20} {
		channel := fmt.Sprint(size)
		writer := client.Writer(t.Context(), channel)
		for _, body := range []string{"a", "b", strings.Repeat("x", size), "c"} {
			writer.Write([]byte(body))
		}
		fails(t, writer.Close(), runnel.ErrRefused, "MESSAGE_TOO_LARGE")
		equal(t, writer.Stored(), 2)
		must(client.Send(t.Context(), channel, []byte("d")))
		equal(t, bodies(t, client, channel, runnel.Oldest()), []string{"a", "b", "d"})
	}
}

func TestAClientWhoseHistoryFailsCloses(t *testing.T) {
	t.Parallel()
	history := must(os.Create(filepath.Join(t.TempDir(), "history")))
	client := startCluster(t).client(runnel.Config{History: history})
	hold := must(client.Attach(t.Context(), "chat"))
	history.Close()
	fails(t, errorOf(client.Send(t.Context(), "chat", nil)), runnel.ErrUnknown, "CLOSED")
	fails(t, errorOf(hold.Next(t.Context())), runnel.ErrHoldLost, "CLOSED")
}

func TestAHoldOutlastsItsTokenOverTLS(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	cluster.run("certs create 127.0.0.1 --dir ours")
	cluster.run("certs create 127.0.0.1 --dir others")
	cluster.run("token add-key")
	t.Setenv("RUNNEL_TLS", cluster.folder+"/ours/127.0.0.1")
	t.Setenv("RUNNEL_TOKEN_KEYS", cluster.folder+"/token-keys.json")
	cluster.found()
	t.Setenv("RUNNEL_TLS_CA", cluster.folder+"/ours/ca.pem")

	var asked atomic.Int32
	client := cluster.client(runnel.Config{Token: func(ctx context.Context) (string, error) {
		if asked.Add(1) == 2 {
			return "", os.ErrNotExist
		}
		issuer := exec.CommandContext(ctx, program, strings.Fields("token create agent --send --consume --prefix a/ --expires 5s")...)
		issuer.Dir = cluster.folder
		token, err := issuer.Output()
		return string(token), err
	}})
	hold := must(client.Attach(ctx, "a/1"))
	t.Setenv("RUNNEL_TOKEN_FILE", cluster.folder+"/token")
	check(os.WriteFile(cluster.folder+"/token", []byte("\ufeff"+cluster.run("token create stale --consume --expires 6s")), 0o600))
	stale := must(cluster.client(runnel.Config{}).Attach(ctx, "b"))
	fails(t, errorOf(stale.Next(ctx)), runnel.ErrHoldLost, "TOKEN_EXPIRED")
	equal(t, must(client.Send(ctx, "a/1", nil)), must(hold.Next(ctx)).Position)
	fails(t, errorOf(client.Send(ctx, "b", nil)), runnel.ErrRefused, "FORBIDDEN")

	client.Close()
	t.Setenv("RUNNEL_TLS_CA", cluster.folder+"/others/ca.pem")
	until(t, func() bool {
		err := errorOf(runnel.Connect(ctx, runnel.Config{Servers: cluster.addresses(3), Timeout: time.Second}))
		return strings.Contains(err.Error(), "unknown authority")
	})
}

func TestCreateGivesAChannelItsFormOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ctx, client := t.Context(), cluster.client(runnel.Config{})
	form := runnel.Form{ContentType: "application/json", TTL: time.Minute, AbandonAfter: time.Hour}
	equal(t, must(client.Create(ctx, "answer", form)).Seq, 0)
	fails(t, errorOf(client.Create(ctx, "answer", runnel.Form{ContentType: "text/plain"})), runnel.ErrRefused, "OTHER_FORM")
	sent := must(client.Send(ctx, "answer", []byte("1")))
	equal(t, must(client.Create(ctx, "answer", form)), sent)
	var inspected map[string]any
	check(json.Unmarshal([]byte(cluster.run("channel inspect answer --json")), &inspected))
	equal(t, []any{inspected["content_type"], inspected["ttl"]}, []any{"application/json", 60_000.0})
}

func TestAReplayOfManyPagesEndsAtTheEndOfAnOpenChannel(t *testing.T) {
	t.Parallel()
	client := startCluster(t).client(runnel.Config{})
	writer, all := client.Writer(t.Context(), "log"), []string{}
	for number := range 4_321 {
		all = append(all, fmt.Sprint(number))
		check(writer.Write([]byte(all[number])))
	}
	check(writer.Close())
	equal(t, bodies(t, client, "log", runnel.Oldest()), all)
	equal(t, bodies(t, client, "log", runnel.Last(2_000)), all[2_321:])
	equal(t, len(bodies(t, client, "log", runnel.Last(0))), 0)
}
