name: nightly

on:
  schedule:
    - cron: "43 1 * * *"
  workflow_dispatch:

permissions:
  contents: read

env:
  CARGO_PROFILE_RELEASE_DEBUG: 0

jobs:
  check:
    runs-on: ubuntu-24.04
    timeout-minutes: 355
    strategy:
      fail-fast: false
      # A job may take six hours, so the two long parts are sliced.
      matrix:
        part: [cases, mutants]
        slice: [1/6, 2/6, 3/6, 4/6, 5/6, 6/6]
        include:
          - { part: fuzzers, slice: 1/1 }
          - { part: properties, slice: 1/1 }
          - { part: promises, slice: 1/1 }
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
          # Some cases run earlier builds, which are made from the history.
          fetch-depth: 0
      - uses: ./.github/actions/prepare
      - name: Run the checks
        env:
          PART: ${{ matrix.part }}
          SLICE: ${{ matrix.slice }}
        run: CHROMIUM=$(command -v google-chrome) scripts/nightly "$PART" --slice "$SLICE" --keep-free 1
      - name: Show the summary
        if: always()
        run: sed 's/^/    /' target/nightly/logs/summary.txt >>"$GITHUB_STEP_SUMMARY"
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: logs-${{ matrix.part }}-${{ strategy.job-index }}
          path: target/nightly/logs/**/*.log
          retention-days: 14
