package core

import (
	"context"
	"os"
	"runtime"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental"
)

// A compiledProgram is the program as machine code, with the runtime that it belongs to.
type compiledProgram struct {
	runtime wazero.Runtime
	code    wazero.CompiledModule
}

// compile takes the machine code from a folder, or makes it and leaves it there. Without a folder it only makes it.
//
// Wazero names an entry after the program and the processor, writes it by a rename, and checks it when it reads.
// So processes may share the folder, and may start at the same time.
func compile(folder string) (compiledProgram, error) {
	if folder != "" {
		if cache, err := wazero.NewCompilationCacheWithDir(folder); err == nil {
			if compiled, err := compileWith(wazero.NewRuntimeConfig().WithCompilationCache(cache)); err == nil {
				return compiled, nil
			}
			cache.Close(context.Background())
		}
		// Its entry is damaged, or the disk is full. The next process begins afresh.
		os.RemoveAll(folder)
	}
	return compileWith(wazero.NewRuntimeConfig())
}

func compileWith(config wazero.RuntimeConfig) (compiledProgram, error) {
	ctx := experimental.WithCompilationWorkers(context.Background(), min(runtime.GOMAXPROCS(0), 8))
	host := wazero.NewRuntimeWithConfig(ctx, config)
	code, err := host.CompileModule(ctx, program)
	return compiledProgram{host, code}, err
}
