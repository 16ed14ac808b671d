# Sourced by `test-adapters`: installs the frameworks that runnel.adapters serves into the virtual environment `$venv`.
venv=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)/.venv
if ! cmp -s "$venv/../requirements.txt" "$venv/installed"; then
  "${PYTHON:-python3}" -m venv --clear "$venv"
  "$venv/bin/pip" install --quiet --disable-pip-version-check --no-compile --no-deps -r "$venv/../requirements.txt"
  cp "$venv/../requirements.txt" "$venv/installed"
fi
# AG-UI's client exists only for JavaScript.
if [[ ! $venv/../node_modules/.package-lock.json -nt $venv/../package-lock.json ]]; then
  (cd "$venv/.." && npm ci --silent --ignore-scripts --no-audit --no-fund)
fi
