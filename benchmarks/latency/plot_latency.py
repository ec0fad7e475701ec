#!/usr/bin/env python3
"""Plots latency-by-rate.csv as docs/latency.svg. Each point is one run, and each line joins the medians."""

import csv
from collections import defaultdict
from collections.abc import Iterator
from math import log10
from pathlib import Path
from statistics import median

DATA_PATH = Path(__file__).with_name("latency-by-rate.csv")
OUTPUT_PATH = Path(__file__).resolve().parents[2] / "docs" / "latency.svg"
WIDTH, HEIGHT = 760, 340
PANEL_WIDTH, PANEL_TOP, PANEL_BOTTOM = 300, 40, 280
MAX_RATE, RATE_STEP = 170_000, 40_000
LATENCY_TICKS_MILLIS = (1, 10, 100, 1000)
RELEASE_COLORS = {"0.3.0": "#d55e00", "0.4.0": "#0072b2"}
# The column, the title and the left edge of each panel.
PANELS = (("p50_ms", "Write p50, ms", 55), ("p99_ms", "Write p99, ms", 435))


def scale_rate(rate: int) -> int:
    return round(PANEL_WIDTH * rate / MAX_RATE)


def scale_latency(latency_millis: float) -> int:
    return round(PANEL_BOTTOM - (PANEL_BOTTOM - PANEL_TOP) * log10(latency_millis) / log10(LATENCY_TICKS_MILLIS[-1]))


def format_text(x: int, y: int, text: str, anchor: str = "middle", color: str = "#222") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_axes(title: str) -> Iterator[str]:
    yield format_text(PANEL_WIDTH // 2, PANEL_TOP - 16, title)
    yield format_text(PANEL_WIDTH // 2, PANEL_BOTTOM + 42, "Thousand writes/s, both sites")
    for latency_millis in LATENCY_TICKS_MILLIS:
        y = scale_latency(latency_millis)
        yield f'<path d="M0 {y}h{PANEL_WIDTH}" stroke="#ccc"/>'
        yield format_text(-8, y + 4, f"{latency_millis:,}", "end")
    for rate in range(0, MAX_RATE, RATE_STEP):
        yield format_text(scale_rate(rate), PANEL_BOTTOM + 20, str(rate // 1000))


def draw_series(rows: list[dict[str, str]], column: str, color: str) -> Iterator[str]:
    latencies_by_rate: defaultdict[int, list[float]] = defaultdict(list)
    for row in rows:
        rate, latency_millis = int(row["rate"]), float(row[column])
        latencies_by_rate[rate].append(latency_millis)
        yield f'<circle cx="{scale_rate(rate)}" cy="{scale_latency(latency_millis)}" r="3" fill="{color}"/>'
    points = " ".join(
        f"{scale_rate(rate)},{scale_latency(median(latencies))}"
        for rate, latencies in sorted(latencies_by_rate.items())
    )
    yield f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>'


def draw_plot(rows: list[dict[str, str]]) -> Iterator[str]:
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">'
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    for column, title, left in PANELS:
        yield f'<g transform="translate({left})">'
        yield from draw_axes(title)
        for index, (release, color) in enumerate(RELEASE_COLORS.items()):
            yield format_text(8, PANEL_TOP + 18 * (index + 1), release, "start", color)
            yield from draw_series([row for row in rows if row["release"] == release], column, color)
        yield "</g>"
    yield "</svg>"


if __name__ == "__main__":
    OUTPUT_PATH.write_text("\n".join(draw_plot(list(csv.DictReader(DATA_PATH.read_text().splitlines())))) + "\n")
