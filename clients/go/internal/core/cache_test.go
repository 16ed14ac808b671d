//go:build unix

package core

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

func TestStartsShareOneEntryAndOutliveItsDamage(t *testing.T) {
	folder := t.TempDir()
	start := func() { _, err := compile(folder); check(t, err) }
	entry := func() (string, os.FileInfo) {
		entries, _ := filepath.Glob(filepath.Join(folder, "*", "*", "*"))
		if len(entries) != 1 {
			t.Fatalf("the entries are %v", entries)
		}
		info, _ := os.Stat(entries[0])
		return entries[0], info
	}
	var starts sync.WaitGroup
	starts.Go(start)
	starts.Go(start)
	starts.Wait()
	// Two that begin together may each leave one.
	entries, _ := filepath.Glob(filepath.Join(folder, "*"))
	for _, later := range entries[1:] {
		check(t, os.RemoveAll(later))
	}
	path, first := entry()
	start()
	if _, second := entry(); !os.SameFile(first, second) {
		t.Error("the entry was made again")
	}
	for _, isCut := range []bool{false, true} {
		damaged, err := os.ReadFile(path)
		check(t, err)
		if isCut {
			damaged = damaged[:len(damaged)/2]
		} else {
			// Wazero's own check does not cover these bytes.
			clear(damaged[4096:8192])
		}
		check(t, os.WriteFile(path, damaged, 0o600))
		start()
		path, _ = entry()
		if now, _ := os.ReadFile(path); bytes.Equal(now, damaged) {
			t.Error("the damaged entry is still there")
		}
	}
}

func TestNoFolderIsUsedThatAnotherUserCouldChange(t *testing.T) {
	root, _ := filepath.EvalSymlinks(t.TempDir())
	if !isGuarded(root) {
		t.Skip("other users can change the temporary folder")
	}
	for name, mode := range map[string]os.FileMode{"open": 0o777, "sticky": 0o777 | os.ModeSticky} {
		check(t, os.Mkdir(filepath.Join(root, name), 0o700))
		check(t, os.Chmod(filepath.Join(root, name), mode))
	}
	check(t, os.Symlink(root, filepath.Join(root, "sticky", "link")))
	check(t, os.WriteFile(filepath.Join(root, "file"), nil, 0o600))
	isUsable := map[string]bool{"new/cache": true, "sticky/cache": true, "sticky": false, "sticky/link": false, "open/new/cache": false, "file/cache": false}
	// Only root can give a folder away.
	if theirs := filepath.Join(root, "theirs"); os.Mkdir(theirs, 0o755) == nil && os.Chown(theirs, 12345, -1) == nil {
		isUsable["theirs"], isUsable["theirs/cache"] = false, false
	}
	for name, wanted := range isUsable {
		if got := ownFolder(filepath.Join(root, name)); (got != "") != wanted {
			t.Errorf("%s gave %q", name, got)
		}
	}

	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("HOME", filepath.Join(root, "file"))
	t.Setenv("TMPDIR", filepath.Join(root, "sticky"))
	if got := cacheFolder(); filepath.Dir(got) != filepath.Join(root, "sticky") {
		t.Errorf("without a home it is %q", got)
	}
}
