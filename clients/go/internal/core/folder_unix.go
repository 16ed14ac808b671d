//go:build unix

package core

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// cacheFolder returns a folder for machine code that no other user can change, or nothing if there is none.
func cacheFolder() string {
	if caches, err := os.UserCacheDir(); err == nil {
		if folder := ownFolder(filepath.Join(caches, "runnel-go")); folder != "" {
			return folder
		}
	}
	// A service often has no home, or one that is read-only.
	return ownFolder(filepath.Join(os.TempDir(), fmt.Sprint("runnel-go-", os.Geteuid())))
}

// ownFolder makes a folder unless it exists, and returns its path without links if only this user can change it.
func ownFolder(path string) string {
	if !filepath.IsAbs(path) || filepath.Dir(path) == path {
		return ""
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(path))
	if os.IsNotExist(err) {
		parent = ownFolder(filepath.Dir(path))
	}
	// This comes first, so that root makes nothing in another user's home.
	if parent == "" || !isGuarded(parent) {
		return ""
	}
	path = filepath.Join(parent, filepath.Base(path))
	os.Mkdir(path, 0o700)
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() || owner(info) != os.Geteuid() || info.Mode()&0o022 != 0 {
		return ""
	}
	return path
}

// isGuarded says whether no other user but root can replace what this one has in a folder.
func isGuarded(folder string) bool {
	info, err := os.Lstat(folder)
	if err != nil || owner(info) != 0 && owner(info) != os.Geteuid() {
		return false
	}
	isShared := info.Mode()&0o022 != 0 && info.Mode()&os.ModeSticky == 0
	return !isShared && (filepath.Dir(folder) == folder || isGuarded(filepath.Dir(folder)))
}

func owner(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
