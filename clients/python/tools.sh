# Sourced by `generate` and `test`: puts a virtual environment with this package and its tools on the path.
cd "$(dirname "${BASH_SOURCE[0]}")"
if ! cat requirements-test.txt pyproject.toml | cmp -s - .venv/installed; then
  "${PYTHON:-python3}" -m venv --clear .venv
  .venv/bin/pip install --quiet --disable-pip-version-check -r requirements-test.txt -e .
  cat requirements-test.txt pyproject.toml >.venv/installed
fi
PATH=$PWD/.venv/bin:$PATH
python build_core.py
