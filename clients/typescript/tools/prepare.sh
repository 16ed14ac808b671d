# Sourced by `test` and `benchmark`: installs the packages, and builds the client, its tests and the broker.
cd "$(dirname "${BASH_SOURCE[0]}")/.."

if ! command -v npm >/dev/null || ! node -e 'process.exit(Symbol.asyncDispose ? 0 : 1)'; then
  echo "Install Node.js 20.5 or later with npm, then run this again." >&2
  exit 1
fi
if [[ ! node_modules/.package-lock.json -nt package-lock.json ]]; then
  npm ci --ignore-scripts --include=dev --no-audit --no-fund
fi
node tools/build.js
rm -rf build
npx tsc --project tests

if [[ -z ${RUNNEL:-} ]]; then
  (cd ../.. && cargo build --locked --bin runnel)
  export RUNNEL=${CARGO_TARGET_DIR:-$PWD/../../target}/debug/runnel
fi
