// A pool's worker that makes one call for each job, two seconds after the job has begun. The job names the call.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"runnel"
)

func work(ctx context.Context, client *runnel.Client, kind, answer string) error {
	switch kind {
	case "writer":
		writer := client.Writer(ctx, answer)
		writer.Write([]byte("Hello"))
		return writer.Close()
	case "replay":
		for _, err := range client.Replay(ctx, "history", runnel.Oldest()) {
			if err != nil {
				return err
			}
		}
		return nil
	case "read":
		_, err := client.Read(ctx, "history", runnel.Oldest(), 0)
		return err
	}
	_, err := client.Send(ctx, answer, []byte("Hello"))
	return err
}

func main() {
	ctx := context.Background()
	client, err := runnel.Connect(ctx, runnel.Config{Servers: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	pool, err := client.Topic("jobs").Join(runnel.PoolOptions{})
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(pool.Run(ctx, func(ctx context.Context, loan *runnel.Loan) error {
		for job, err := range loan.Messages(ctx) {
			if err != nil {
				return err
			}
			fmt.Println("begun")
			time.Sleep(2 * time.Second)
			if err := work(ctx, client, string(job.Body), loan.Channel()); err != nil {
				return err
			}
			if err := loan.Commit(ctx, job.Position); err != nil {
				return err
			}
		}
		return nil
	}))
}
