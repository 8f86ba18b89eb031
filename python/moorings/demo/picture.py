"""A map of the model's vorticity, as an SVG file with a PNG inside, drawn with NumPy alone."""

import base64
import struct
import zlib

import numpy as np

from . import model

PIXELS_A_CELL = 3
PIXELS_A_KM = PIXELS_A_CELL * 1000 / model.CELL_M
# The sponge is left out.
WIDTH, HEIGHT = (model.NX - model.SPONGE_CELLS) * PIXELS_A_CELL, model.NY * PIXELS_A_CELL
STRONGEST = 3
COLOURS = ["14204e", "1f5aa6", "5b9fcb", "b7d5e3", "f8f7f3", "f0c3a8", "dc7f5c", "ad2f2c", "520d1c"]
SHADES = 101
LAND, COAST = (196, 184, 150), (70, 62, 46)
CONTOUR_M = 10


def draw(state, days, strip_edges_km):
    image = base64.b64encode(png(*paint(state))).decode()
    parts = [
        f'<image width="{WIDTH}" height="{HEIGHT}" href="data:image/png;base64,{image}"/>',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="none" stroke="#333"/>',
        text(0, -38, f"Island wakes at 20°N, day {days:g}", 'font-size="22"', "start"),
        text(0, -14, f"Relative vorticity; layer thickness every {CONTOUR_M} m", anchor="start"),
        text(WIDTH, -14, "Dashed lines divide the worker processes", anchor="end"),
        *(line(km * PIXELS_A_KM, 0, 0, HEIGHT, 'stroke-dasharray="2 7"') for km in strip_edges_km),
        *axes(),
        *colour_bar(),
    ]
    width, height = WIDTH + 160, HEIGHT + 130
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" '
        f'font-family="sans-serif" font-size="15" fill="#222">\n'
        f'<rect width="{width}" height="{height}" fill="#fff"/>\n'
        '<g transform="translate(66 72)">\n' + "\n".join(parts) + "\n</g>\n</svg>\n"
    )


def axes():
    for km in range(0, int(WIDTH / PIXELS_A_KM) + 1, 20):
        yield line(km * PIXELS_A_KM, HEIGHT, 0, 6) + text(km * PIXELS_A_KM, HEIGHT + 23, km)
    for km in range(0, int(HEIGHT / PIXELS_A_KM) + 1, 20):
        y = HEIGHT - km * PIXELS_A_KM
        yield line(0, y, -6, 0) + text(-10, y + 5, km, anchor="end")
    yield text(WIDTH / 2, HEIGHT + 46, "km east")
    yield text(-HEIGHT / 2, -42, "km north", 'transform="rotate(-90)"')


def colour_bar():
    stops = (
        f'<stop offset="{index / (len(COLOURS) - 1)}" stop-color="#{colour}"/>'
        for index, colour in enumerate(reversed(COLOURS))
    )
    yield f'<linearGradient id="bar" x2="0" y2="1">{"".join(stops)}</linearGradient>'
    yield f'<rect x="{WIDTH + 20}" width="18" height="{HEIGHT}" fill="url(#bar)" stroke="#333"/>'
    for value in range(-STRONGEST, STRONGEST + 1):
        y = HEIGHT * (1 - value / STRONGEST) / 2
        yield line(WIDTH + 38, y, 5, 0) + text(WIDTH + 68, y + 5, value, anchor="end")
    yield text(WIDTH + 40, -14, "ζ / f")


def text(x, y, words, style="", anchor="middle"):
    return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}" {style}>{words}</text>'


def line(x, y, dx, dy, style=""):
    return f'<path d="M{x:g} {y:g}l{dx:g} {dy:g}" stroke="#333" {style}/>'


def paint(state):
    """Each pixel's colour number, with north at the top, and the colours."""
    stops = np.array([list(bytes.fromhex(colour)) for colour in COLOURS])
    shades = between(stops, np.linspace(0, len(stops) - 1, SHADES))
    palette = np.vstack((shades, shades * 0.78, LAND, COAST))

    x, y = ((np.arange(pixels) + 0.5) / PIXELS_A_CELL for pixels in (WIDTH, HEIGHT))
    vorticity = between(between(model.rossby_number(state), x).T, y).T
    thickness = between(between(state[:, 0], x - 0.5).T, y - 0.5).T
    x_km, y_km = x * model.CELL_M / 1000, y * model.CELL_M / 1000
    land = model.is_land(*np.meshgrid(x_km, y_km, indexing="ij"))

    pixels = np.rint(np.clip(vorticity / STRONGEST + 1, 0, 2) / 2 * (SHADES - 1))
    pixels[edges(thickness // CONTOUR_M)] += SHADES
    pixels[land] = 2 * SHADES
    pixels[edges(land)] = 2 * SHADES + 1
    return pixels.T[::-1].astype(np.uint8), palette.astype(np.uint8)


def between(rows, places):
    """Rows at fractional places, interpolated linearly."""
    below = np.clip(places.astype(int), 0, len(rows) - 2)
    share = np.clip(places - below, 0, 1)[:, None]
    return rows[below] * (1 - share) + rows[below + 1] * share


def edges(regions):
    padded = np.pad(regions, ((1, 0), (1, 0)), "edge")
    return (regions != padded[:-1, 1:]) | (regions != padded[1:, :-1])


def png(pixels, palette):
    def chunk(content):
        return (
            struct.pack(">I", len(content) - 4) + content + struct.pack(">I", zlib.crc32(content))
        )

    header = struct.pack(">IIBBBBB", pixels.shape[1], pixels.shape[0], 8, 3, 0, 0, 0)
    # Each row starts with its filter: none.
    rows = zlib.compress(np.pad(pixels, ((0, 0), (1, 0))).tobytes(), 9)
    chunks = (b"IHDR" + header, b"PLTE" + palette.tobytes(), b"IDAT" + rows, b"IEND")
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(chunk, chunks))
