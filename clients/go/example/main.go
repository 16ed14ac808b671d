// This program asks a question, answers it word by word from a worker pool, and shows the answer. Halfway through
// it attaches again, as another server would after the user has reconnected. Start `runnel dev` first.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"strings"
	"sync"

	"runnel"
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	client, err := runnel.Connect(ctx, runnel.Config{})
	if err != nil {
		return err
	}
	defer client.Close()

	pool, err := client.Join(runnel.PoolOptions{Prefix: "questions/"})
	if err != nil {
		return err
	}
	var worker sync.WaitGroup
	defer worker.Wait()
	defer pool.Close()
	worker.Go(func() {
		pool.Run(ctx, func(ctx context.Context, loan *runnel.Loan) error { return answer(ctx, client, loan) })
	})

	conversation := rand.Text()
	if _, err := client.Send(ctx, "questions/"+conversation, []byte("When is high tide?")); err != nil {
		return err
	}
	if err := show(ctx, client, "answers/"+conversation, 3); err != nil {
		return err
	}
	fmt.Print("[reconnected] ")
	defer fmt.Println()
	return show(ctx, client, "answers/"+conversation, 100)
}

func answer(ctx context.Context, client *runnel.Client, loan *runnel.Loan) error {
	question, err := loan.Next(ctx)
	if err != nil {
		return err
	}
	channel := "answers/" + strings.TrimPrefix(loan.Channel(), "questions/")
	writer := client.Writer(ctx, channel)
	for word := range strings.FieldsSeq("You asked: " + string(question.Body)) {
		// Close returns the first failure.
		writer.Write([]byte(word + " "))
	}
	if err := writer.Close(); err != nil {
		return err
	}
	if _, err := client.CloseChannel(ctx, channel); err != nil {
		return err
	}
	return loan.Commit(ctx, question.Position)
}

// show prints up to so many words, from where the last holder left off.
func show(ctx context.Context, client *runnel.Client, channel string, words int) error {
	hold, err := client.Attach(ctx, channel)
	if err != nil {
		return err
	}
	defer hold.Close()
	for message, err := range hold.Messages(ctx) {
		if err != nil {
			return err
		}
		fmt.Printf("%s", message.Body)
		if words--; words == 0 {
			return hold.Commit(ctx, message.Position)
		}
		hold.CommitSoon(message.Position)
	}
	return nil
}
