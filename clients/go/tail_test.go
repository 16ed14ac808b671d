package runnel_test

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"runnel"
)

func TestATailGivesEachMessageOnceUntilTheChannelIsClosed(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), startCluster(t).client(runnel.Config{})
	written := make(chan error)
	go func() {
		writer := client.Writer(ctx, "answer")
		writer.SetFlushInterval(20 * time.Millisecond)
		for number := range 100 {
			writer.Write(bytes.Repeat([]byte{byte(number)}, 100_000))
		}
		written <- errors.Join(writer.Close(), errorOf(client.CloseChannel(ctx, "answer")))
	}()
	var all []runnel.Message
	for message, err := range client.Tail(ctx, "answer", runnel.TailOptions{AwaitCreation: true}) {
		equal(t, int(must(message, err).Body[0]), len(all))
		all = append(all, message)
	}
	equal(t, <-written, nil)
	equal(t, len(all), 100)

	var rest []runnel.Position
	for message, err := range client.Tail(ctx, "answer", runnel.TailOptions{After: all[98].Position, Generation: all[98].Generation}) {
		rest = append(rest, must(message, err).Position)
	}
	equal(t, len(rest), 1)
	equal(t, rest[0], all[99].Position)
}

func TestATailEndsWithARefusalItsContextOrItsClient(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), startCluster(t).client(runnel.Config{})
	ending := func(ctx context.Context, channel string) error {
		next, stop := iter.Pull2(client.Tail(ctx, channel, runnel.TailOptions{AtEnd: true}))
		defer stop()
		_, err, _ := next()
		return err
	}
	fails(t, ending(ctx, "absent"), runnel.ErrRefused, "NO_SUCH_CHANNEL")
	fails(t, ending(ctx, ""), runnel.ErrRefused, "BAD_NAME")
	must(client.Send(ctx, "quiet", nil))
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	equal(t, errors.Is(ending(brief, "quiet"), context.DeadlineExceeded), true)
	time.AfterFunc(100*time.Millisecond, client.Close)
	fails(t, ending(ctx, "quiet"), runnel.ErrRefused, "CLOSED")
	fails(t, ending(ctx, "quiet"), runnel.ErrRefused, "CLOSED")
}

func TestATailBeginsWhenItIsCalled(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), startCluster(t).client(runnel.Config{})
	must(client.Send(ctx, "chat", []byte("old")))
	tail := client.Tail(ctx, "chat", runnel.TailOptions{AtEnd: true})
	must(client.Send(ctx, "chat", []byte("new")))
	must(client.CloseChannel(ctx, "chat"))
	text := ""
	for message, err := range tail {
		text += string(must(message, err).Body)
	}
	equal(t, text, "new")
}
