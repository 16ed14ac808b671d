package core

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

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
// Wazero checks only part of an entry, and runs the wrong functions if the rest is damaged. So an entry lies in a folder
// that is named after its digest, and is loaded only if it has that. Such a folder appears whole, by a rename, so processes may
// start at the same time.
func compile(folder string) (compiledProgram, error) {
	if folder != "" {
		prefix := filepath.Join(folder, fmt.Sprintf("%08x-", crc32.ChecksumIEEE(program)))
		if compiled, isFound := loadFrom(prefix); isFound {
			return compiled, nil
		}
		if compiled, err := compileInto(prefix); err == nil {
			return compiled, nil
		}
	}
	return compileWith(wazero.NewRuntimeConfig())
}

// loadFrom uses the first sound one of the folders whose paths begin so, and removes those before it.
func loadFrom(prefix string) (_ compiledProgram, isFound bool) {
	parent, name := filepath.Split(prefix)
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		digest, isOwn := strings.CutPrefix(entry.Name(), name)
		if !isOwn {
			continue
		}
		if path := prefix + digest; digest != digestOf(path) {
			os.RemoveAll(path)
		} else if compiled, err := compileCached(path); err != nil {
			os.RemoveAll(path)
		} else {
			// Another version of wazero, or another processor, has added an entry of its own.
			if now := digestOf(path); now != digest && now != "" {
				os.Rename(path, prefix+now)
			}
			return compiled, true
		}
	}
	return compiledProgram{}, false
}

// compileInto leaves the machine code in a new folder, whose path is the prefix and its digest.
func compileInto(prefix string) (compiledProgram, error) {
	path, err := os.MkdirTemp(filepath.Dir(prefix), "new-")
	if err != nil {
		return compiledProgram{}, err
	}
	defer os.RemoveAll(path)
	compiled, err := compileCached(path)
	if digest := digestOf(path); err == nil && digest != "" {
		os.Rename(path, prefix+digest)
	}
	return compiled, err
}

// digestOf stands for the contents of all files below a folder. It is empty if they cannot be read.
func digestOf(folder string) string {
	digest := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(digest, file)
		return err
	})
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%08x", digest.Sum32())
}

func compileCached(folder string) (compiledProgram, error) {
	cache, err := wazero.NewCompilationCacheWithDir(folder)
	if err != nil {
		return compiledProgram{}, err
	}
	compiled, err := compileWith(wazero.NewRuntimeConfig().WithCompilationCache(cache))
	if err != nil {
		cache.Close(context.Background())
	}
	return compiled, err
}

func compileWith(config wazero.RuntimeConfig) (compiledProgram, error) {
	ctx := experimental.WithCompilationWorkers(context.Background(), min(runtime.GOMAXPROCS(0), 8))
	host := wazero.NewRuntimeWithConfig(ctx, config)
	code, err := host.CompileModule(ctx, program)
	return compiledProgram{host, code}, err
}
