//go:build unix

// This program measures the CPU time that one load costs it. `clients/costs` runs it, and describes the loads.
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"runnel"
)

const seconds, tokenBytes = 4, 100

var (
	ctx      = context.Background()
	sender   = must(runnel.Connect(ctx, runnel.Config{Timeout: time.Minute}))
	receiver = must(runnel.Connect(ctx, runnel.Config{Timeout: time.Minute}))
	prefix   string
)

func main() {
	load := map[string]func(int, int) string{"writers": writers, "bulk": bulk, "replay": replay, "pool": pool}[os.Args[1]]
	figures := ""
	// The first run lets the memory grow, which it does once in a server.
	for range 2 {
		prefix = "answer-" + rand.Text()[:16] + "-"
		figures = load(must(strconv.Atoi(os.Args[2])), must(strconv.Atoi(os.Args[3])))
	}
	fmt.Println(figures)
}

func writers(answers, perSecond int) string {
	tokens := seconds * perSecond
	var readers sync.WaitGroup
	var writers []*runnel.Writer
	for answer := range answers {
		hold := must(receiver.Attach(ctx, channel(answer)))
		readers.Go(func() {
			var message runnel.Message
			for number := range tokens {
				message = checked(must(hold.Next(ctx)), number, tokenBytes)
				hold.CommitSoon(message.Position)
			}
			must(0, hold.Commit(ctx, message.Position))
		})
		writers = append(writers, sender.Writer(ctx, channel(answer)))
	}
	return timed(answers*tokens, func() {
		for sent, began := 0, time.Now(); sent < answers*tokens; time.Sleep(time.Millisecond) {
			for due := min(answers*tokens, int(time.Since(began).Seconds()*float64(perSecond*answers))); sent < due; sent++ {
				must(0, writers[sent%answers].Write(body(sent/answers, tokenBytes)))
			}
		}
		readers.Wait()
	})
}

func bulk(count, bytes int) string {
	return timed(count, func() {
		writer := sender.Writer(ctx, prefix)
		for number := range count {
			must(0, writer.Write(body(number, bytes)))
		}
		must(0, writer.Close())
	})
}

func replay(count, bytes int) string {
	bulk(count, bytes)
	return timed(count, func() {
		number := 0
		for message, err := range receiver.Replay(ctx, prefix, runnel.Oldest()) {
			checked(must(message, err), number, bytes)
			number++
		}
		if number != count {
			log.Fatal("messages are missing")
		}
	})
}

func pool(count, concurrency int) string {
	var sends sync.WaitGroup
	for number := range count {
		sends.Go(func() { must(sender.Send(ctx, channel(number), body(0, tokenBytes))) })
	}
	sends.Wait()
	return timed(count, func() {
		var handled atomic.Int64
		pool := must(receiver.Join(runnel.PoolOptions{Prefix: prefix, Concurrency: uint32(concurrency)}))
		must(0, pool.Run(ctx, func(ctx context.Context, loan *runnel.Loan) error {
			must(0, loan.Commit(ctx, checked(must(loan.Next(ctx)), 0, tokenBytes).Position))
			if handled.Add(1) == int64(count) {
				pool.Close()
			}
			return nil
		}))
	})
}

func channel(number int) string { return fmt.Sprintf("%s%016x", prefix, number) }

func body(number, bytes int) []byte {
	body := make([]byte, bytes)
	binary.LittleEndian.PutUint32(body, uint32(number))
	return body
}

func checked(message runnel.Message, number, bytes int) runnel.Message {
	if len(message.Body) != bytes || binary.LittleEndian.Uint32(message.Body) != uint32(number) {
		log.Fatal("a message is missing or out of order")
	}
	return message
}

func timed(count int, work func()) string {
	began, before := time.Now(), cpuMicros()
	work()
	return fmt.Sprintf("%.2f µs, %.0f/s", (cpuMicros()-before)/float64(count), float64(count)/time.Since(began).Seconds())
}

func cpuMicros() float64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
