#!/usr/bin/env python3
"""Writes a request file for a new cluster with the default accounts and gateways."""

import argparse
import functools
import hashlib
import multiprocessing
import struct
import time
from pathlib import Path

from record_files import REQUEST_HEADER
from request_fields import find_date

ACCOUNT_COUNT = 60_000
GATEWAY_COUNT = 20
CHUNK_ROW_COUNT = 100_000
SYMBOLS = ("A", "BRK.B", "MSFT", "X1234567")
MAX_INT64 = 2**63 - 1


def draw_numbers(seed, index):
    """Returns 8 random integers that depend only on the arguments, so rows need no shared state."""
    return struct.unpack("<8I", hashlib.blake2s(b"%d:%d" % (seed, index)).digest())


def draw_skewed(number, limit):
    """Maps a 32-bit number to the range [1, limit) with a log-uniform distribution."""
    return int(limit ** (number / 2**32))


def format_id(index):
    return f"{index:x>64}" if index % 50 == 0 else f"r{index}"


def draw_account(numbers):
    """The highest 100 account numbers do not exist."""
    return draw_skewed(numbers[1], ACCOUNT_COUNT + 101)


def format_request(seed, index, numbers):
    """Returns the columns from type to order_id."""
    percentile = numbers[0] % 100
    identity = f"{draw_account(numbers)},{format_id(index)}"
    if percentile < 3:
        return f"deposit,{identity},,,,,{numbers[2] % 90_000}.{numbers[3] % 9999 + 1:04},"
    if percentile < 55 or index == 0:
        quantity = MAX_INT64 if numbers[2] % 5000 == 0 else numbers[2] % 100 + 1
        side = "buy" if numbers[4] & 4 else "sell"
        price = f"{numbers[3] % 200}.{numbers[4] % 99 + 1:02}"
        return f"order,{identity},{SYMBOLS[numbers[4] % 4]},{side},{quantity},{price},,"
    target = index - draw_skewed(numbers[2], index + 1)
    account = draw_account(draw_numbers(seed, target))
    if percentile == 99:
        return f"deposit,{account},{format_id(target)},,,,,{numbers[3] % 3 + 1},"
    return f"cancel,{account},{format_id(index)},,,,,,{format_id(target)}"


def format_row(seed, rate, day, index):
    """3% of the rows repeat an earlier row of any age; half of those omit its date."""
    numbers = draw_numbers(seed, index)
    prefix = f"{index * 1_000_000 // rate},{numbers[5] % GATEWAY_COUNT + 1}"
    if numbers[6] % 100 >= 3 or index == 0:
        return f"{prefix},{format_request(seed, index, numbers)},{day}\n"
    original = index - draw_skewed(numbers[7], index + 1)
    request = format_request(seed, original, draw_numbers(seed, original))
    return f"{prefix},{request},{'' if index % 2 else day}\n"


def format_chunk(seed, rate, day, row_count, start):
    indexes = range(start, min(start + CHUNK_ROW_COUNT, row_count))
    return "".join(format_row(seed, rate, day, index) for index in indexes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    for name in ("--rate", "--seconds", "--seed"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument(
        "--trading-day", type=int, default=find_date(time.time()), help="by default today in UTC"
    )
    arguments = parser.parse_args()
    row_count = arguments.rate * arguments.seconds
    formatter = functools.partial(
        format_chunk, arguments.seed, arguments.rate, arguments.trading_day, row_count
    )
    with multiprocessing.Pool() as pool, arguments.output_file.open("w") as output:
        output.write(REQUEST_HEADER)
        output.writelines(pool.imap(formatter, range(0, row_count, CHUNK_ROW_COUNT)))


if __name__ == "__main__":
    main()
