// A handler for `runnel turns serve`, which asks before it refunds an order, and refunds it once.
// docs/build/turns-any-language.md says how to run it, and describes what it speaks.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"strings"
	"time"
)

var (
	listen = flag.String("listen", "127.0.0.1:8080", "where to listen")
	pause  = flag.Duration("pause", 100*time.Millisecond, "how long the stand-in for a model takes for each word")
)

type object = map[string]any

// attempt is the part of a request that this handler uses.
type attempt struct {
	Turn struct {
		Content any
		Replies object
	}
	Key      string
	Steps    object
	StepsURL string `json:"steps_url"`
}

// step gives the stored result of run, which it calls only if no earlier attempt has stored one.
func (a *attempt) step(name string, run func() any) any {
	if result, isStored := a.Steps[name]; isStored {
		return result
	}
	a.post("/begin", object{"name": name})
	result := run()
	a.post("/end", object{"name": name, "result": result})
	return result
}

// post breaks the response off if it fails, so that the turn gets another attempt.
func (a *attempt) post(path string, body object) {
	encoded, err := json.Marshal(body)
	if err != nil {
		panic(err)
	}
	response, err := http.Post(a.StepsURL+path, "application/json", bytes.NewReader(encoded))
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		panic("a step was refused: " + response.Status)
	}
}

func answer(w http.ResponseWriter, r *http.Request) {
	// A web page can post to loopback too, but not with this content type.
	if r.Header.Get("Content-Type") != "application/json" {
		http.Error(w, "the content type must be application/json", http.StatusUnsupportedMediaType)
		return
	}
	var a attempt
	if err := json.NewDecoder(r.Body).Decode(&a); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	send := func(line any) {
		if json.NewEncoder(w).Encode(line) != nil || http.NewResponseController(w).Flush() != nil {
			panic(http.ErrAbortHandler)
		}
	}

	message := fmt.Sprint(a.Turn.Content)
	text := "You said " + message
	if order, isRefund := strings.CutPrefix(message, "refund "); isRefund {
		call := object{"type": "tool_call", "id": "1", "name": "refund", "arguments": object{"order": order}}
		send(call)
		reply, hasReply := a.Turn.Replies["approval"]
		if !hasReply {
			send(object{"wait": object{"name": "approval", "prompt": call}})
			return
		}
		text = "I have refunded nothing."
		if reply == true {
			receipt := a.step("refund", func() any {
				fmt.Printf("Refunded order %q, with the idempotency key %s-refund\n", order, a.Key)
				return 4711
			})
			send(object{"type": "tool_result", "id": "1", "result": receipt})
			text = "Your money is on its way."
		}
	}
	for _, word := range strings.SplitAfter(text, " ") {
		send(word)
		select {
		case <-time.After(*pause):
		case <-r.Context().Done(): // The turn has been stopped or taken over.
			return
		}
	}
	send(object{"done": true})
}

func main() {
	flag.Parse()
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("Answering at http://%s\n", listener.Addr())
	log.Fatal(http.Serve(listener, http.HandlerFunc(answer)))
}
