"""Draws p99 against load as an SVG."""

import math

WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 60, 690, 30, 345
LEAST_MS, FLOOR_MS, MOST_MS = 25, 30, 60
COLOURS = ["#1f6fb2", "#c8501e"]


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(curves: dict[str, list[tuple[int, float]]]) -> str:
    """Each curve is a list of (writes a second, p99 in ms). A point above the scale is labelled."""
    rates = sorted({rate for points in curves.values() for rate, _ in points})
    low, high = math.log(rates[0] / 1.3), math.log(rates[-1] * 1.3)

    def x(rate: float) -> float:
        return LEFT + (RIGHT - LEFT) * (math.log(rate) - low) / (high - low)

    def y(ms: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * (min(ms, MOST_MS) - LEAST_MS) / (MOST_MS - LEAST_MS)

    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for ms in range(LEAST_MS, MOST_MS + 1, 5):
        style = 'stroke="#333" stroke-dasharray="6 4"' if ms == FLOOR_MS else 'stroke="#e2e2e2"'
        parts += [
            f'<path d="M{LEFT} {y(ms):.0f}H{RIGHT}" {style}/>',
            text(LEFT - 8, y(ms) + 4, str(ms), "end"),
        ]
    parts += [text(x(rate), BOTTOM + 18, f"{rate / 1000:g}") for rate in rates]
    parts.append(text(RIGHT, y(FLOOR_MS) + 16, f"the floor: one ledger round trip, {FLOOR_MS} ms", "end"))
    parts.append(text(WIDTH / 2, BOTTOM + 42, "thousands of writes a second on one host with 8 cores"))
    parts.append(text(LEFT - 28, TOP - 12, "write p99, ms", "start"))
    for row, ((name, points), colour) in enumerate(zip(curves.items(), COLOURS, strict=True)):
        line = " ".join(f"{x(rate):.0f},{y(ms):.0f}" for rate, ms in points)
        parts.append(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts.append(text(LEFT + 12, TOP + 20 + 18 * row, name, "start", colour))
        for rate, p99 in points:
            parts.append(f'<circle cx="{x(rate):.0f}" cy="{y(p99):.0f}" r="3.5" fill="{colour}"/>')
            if p99 > MOST_MS:
                parts.append(text(x(rate), TOP - 8, f"{p99:.0f}", colour=colour))
    size = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {size}>', *parts, "</svg>\n"])
