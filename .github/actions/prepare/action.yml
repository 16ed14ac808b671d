name: prepare
description: Gives an Ubuntu runner what scripts/test and scripts/nightly need.
runs:
  using: composite
  steps:
    - uses: actions/setup-node@v4
      with:
        node-version: 22
    # The tests install their S3-compatible server from conda-forge.
    - uses: mamba-org/setup-micromamba@v2
    - name: Install the oldest Rust that Cargo.toml allows
      shell: bash
      run: |
        version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
        rustup toolchain install "$version" --profile minimal --component clippy,rustfmt
        rustup default "$version"
    # Ubuntu 24.04 withholds user namespaces from ordinary users, and the fault tests need them.
    - name: Allow user namespaces
      shell: bash
      run: sudo sysctl -w kernel.apparmor_restrict_unprivileged_userns=0
    - name: Refresh the package lists, from which scripts/test downloads promtool
      shell: bash
      run: sudo apt-get update -qq
