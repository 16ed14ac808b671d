package runnel_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"runnel"
)

// patience is how long a test waits for something that should happen at once.
const patience = time.Minute

const maxNodes = 6

var program = must(filepath.Abs(cmp.Or(os.Getenv("RUNNEL"), "../../target/debug/runnel")))

// A cluster is three real nodes on this machine, and any that join.
type cluster struct {
	testing.TB
	folder    string
	firstPort int
	nodes     map[int]*exec.Cmd
}

func startCluster(t testing.TB) *cluster {
	c := newCluster(t)
	c.found()
	return c
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{TB: t, folder: t.TempDir(), nodes: make(map[int]*exec.Cmd)}
	// A UDP socket on the first port of a block reserves the block, as in crates/bench/src/cluster/addresses.rs.
	until(t, func() bool {
		c.firstPort = 100 * (101 + rand.N(219))
		reservation, err := net.ListenPacket("udp4", c.address(0))
		if err == nil {
			t.Cleanup(func() { reservation.Close() })
		}
		return err == nil && !slices.ContainsFunc(c.addresses(maxNodes), isListenedOn)
	})
	t.Cleanup(func() {
		for node := range c.nodes {
			c.kill(node)
		}
		if t.Failed() {
			for _, log := range must(filepath.Glob(filepath.Join(c.folder, "*.log"))) {
				t.Logf("%s:\n%s", filepath.Base(log), must(os.ReadFile(log)))
			}
		}
	})
	return c
}

// isListenedOn finds a program that has reserved no block, or has outlived the test that did.
func isListenedOn(address string) bool {
	connection, err := net.Dial("tcp4", address)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func (c *cluster) found() {
	for node := 1; node <= 3; node++ {
		c.start(node)
	}
	c.run("cluster init --deadline 60s --servers " + c.address(1))
	c.wait()
}

func (c *cluster) address(node int) string { return fmt.Sprint("127.0.0.1:", c.firstPort+node) }

func (c *cluster) addresses(lastNode int) (all []string) {
	for node := 1; node <= lastNode; node++ {
		all = append(all, c.address(node))
	}
	return all
}

func (c *cluster) start(node int) {
	place := []string{"--peers", strings.Join(c.addresses(3), ","), "--shards", "6"}
	if node > 3 {
		place = []string{"--join", strings.Join(c.addresses(node-1), ",")}
	}
	c.nodes[node] = exec.Command(program, append([]string{"serve", "--listen", c.address(node), "--data", fmt.Sprint(node)}, place...)...)
	c.nodes[node].Dir = c.folder
	log := must(os.OpenFile(filepath.Join(c.folder, fmt.Sprint(node, ".log")), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	c.nodes[node].Stderr = log
	check(c.nodes[node].Start())
}

func (c *cluster) kill(node int) {
	c.nodes[node].Process.Kill()
	c.nodes[node].Wait()
	delete(c.nodes, node)
}

func (c *cluster) wait() { c.run("cluster wait --allow-small --timeout 60s") }

// run returns the output of a command of the broker's program.
func (c *cluster) run(words string) string {
	c.Helper()
	command, complaints := exec.Command(program, strings.Fields(words)...), new(strings.Builder)
	command.Dir, command.Env, command.Stderr = c.folder, c.environment(), complaints
	output, err := command.Output()
	if err != nil {
		c.Fatalf("%s: %v\n%s%s", words, err, output, complaints)
	}
	return string(output)
}

func (c *cluster) environment() []string {
	var servers []string
	for node := range c.nodes {
		servers = append(servers, c.address(node))
	}
	return append(os.Environ(), "RUNNEL_SERVERS="+strings.Join(servers, ","))
}

func (c *cluster) client(config runnel.Config) *runnel.Client {
	config.Servers, config.Timeout = c.addresses(3), patience
	client := must(runnel.Connect(c.Context(), config))
	c.Cleanup(client.Close)
	return client
}

func until(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("this never held")
		}
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func errorOf[T any](_ T, err error) error { return err }

func equal[T any](t *testing.T, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func matches(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Fatalf("got %v, want %v", err, target)
		}
	}
}

func fails(t *testing.T, err, kind error, code string) {
	t.Helper()
	if failure := new(runnel.Error); !errors.Is(err, kind) || !errors.As(err, &failure) || failure.Code != code {
		t.Fatalf("got %v, want %v with %s", err, kind, code)
	}
}

func bodies(t *testing.T, client *runnel.Client, channel string, start runnel.Start) (all []string) {
	for message, err := range client.Replay(t.Context(), channel, start) {
		all = append(all, string(must(message, err).Body))
	}
	return all
}
