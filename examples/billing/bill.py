"""Prints each user's bill for each month as CSV, from the files that sink.py has written."""

import argparse
import csv
import sys
from pathlib import Path

import duckdb

# An event can come more than once, so each key counts once. Prices are decimals, since floats would round.
BILL = """
WITH turns AS (
    SELECT DISTINCT ON (key) * FROM read_parquet($files) ORDER BY key, ended_at
), totals AS (
    SELECT
        split_part(conversation, '/', 1) AS "user",
        strftime(ended_at, '%Y-%m') AS month,
        count(*) AS turns,
        sum(coalesce(usage['input_tokens'], 0)::BIGINT) AS input_tokens,
        sum(coalesce(usage['output_tokens'], 0)::BIGINT) AS output_tokens
    FROM turns
    GROUP BY ALL
)
SELECT *, input_tokens * 0.000003 + output_tokens * 0.000015 AS dollars FROM totals ORDER BY "user", month
"""

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    if not (files := [str(file) for file in folder.glob("*.parquet")]):
        sys.exit(f"{folder} has no Parquet files yet")
    bill = duckdb.execute(BILL, {"files": files})
    csv.writer(sys.stdout, lineterminator="\n").writerows(
        [[column[0] for column in bill.description], *bill.fetchall()]
    )
