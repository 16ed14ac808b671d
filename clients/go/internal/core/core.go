// Package core runs the client's state machine, which is written in Rust and compiled to WebAssembly.
package core

import (
	"context"
	_ "embed"
	"fmt"
	"math"
	"runtime/debug"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

//go:embed core.wasm
var program []byte

// compiled has the program as machine code, once for all clients of a process.
var compiled = sync.OnceValues(func() (compiledProgram, error) { return compile(cacheFolder()) })

// A Core is one client's machine. It is not safe for concurrent use.
type Core struct {
	module                    api.Module
	reserve, exchange, events api.Function
	stack                     [1]uint64
}

// New returns a core whose first command must be Start.
func New() (*Core, error) {
	program, err := compiled()
	if err != nil {
		return nil, err
	}
	module, err := program.runtime.InstantiateModule(context.Background(), program.code, wazero.NewModuleConfig().WithName(""))
	if err != nil {
		return nil, err
	}
	function := module.ExportedFunction
	return &Core{module: module, reserve: function("reserve"), exchange: function("exchange"), events: function("events")}, nil
}

// Exchange carries out the commands and empties them, and then hands over the events.
// After an error, events have been lost and the core must not be used.
func (c *Core) Exchange(now float64, commands *Commands, to Events) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	size := uint64(len(*commands))
	copy(c.memory(c.call(c.reserve, size), size), *commands)
	*commands = (*commands)[:0]
	size = c.call(c.exchange, math.Float64bits(now))
	dispatch(&reader{rest: c.memory(c.call(c.events, 0), size)}, to)
	return nil
}

// Close frees the core's memory.
func (c *Core) Close() {
	c.module.Close(context.Background())
}

func (c *Core) call(function api.Function, argument uint64) uint64 {
	c.stack[0] = argument
	if err := function.CallWithStack(context.Background(), c.stack[:]); err != nil {
		panic(err)
	}
	return c.stack[0]
}

func (c *Core) memory(address, size uint64) []byte {
	view, ok := c.module.Memory().Read(uint32(address), uint32(size))
	if !ok {
		panic("a batch lies outside the core's memory")
	}
	return view
}
