# The manual's npm command failed

**Found by** an independent test. `npm install "git+URL#path:…"` ends with `ENOENT`, since npm drops `path:` when it resolves a ref. The test of the packages ran another form.

**Fix.** The manual names a commit, and `deploy/packaging/test-source` takes all three commands from the manual. It costs nothing.
