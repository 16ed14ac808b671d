//go:build !unix

package core

import (
	"os"
	"path/filepath"
)

// cacheFolder returns a folder for machine code in the user's own profile, or nothing if there is none.
func cacheFolder() string {
	caches, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(caches, "runnel-go")
}
