name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

env:
  # A runner builds only once, and incremental build data would take several gigabytes of its disk.
  CARGO_INCREMENTAL: 0

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: actions/setup-node@v4
        with:
          node-version: 22
      # scripts/test installs its S3-compatible server from conda-forge.
      - uses: mamba-org/setup-micromamba@v2
      - name: Install the oldest Rust that Cargo.toml allows
        run: |
          version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
          rustup toolchain install "$version" --profile minimal --component clippy,rustfmt
          rustup default "$version"
      # Ubuntu 24.04 withholds user namespaces from ordinary users, and the fault tests need them.
      - name: Allow user namespaces
        run: sudo sysctl -w kernel.apparmor_restrict_unprivileged_userns=0
      - name: Refresh the package lists, from which scripts/test downloads promtool
        run: sudo apt-get update -qq
      - name: Run every test
        run: CHROMIUM=$(command -v google-chrome) scripts/test
