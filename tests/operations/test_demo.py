"""`moorings demo`, and the ocean model in it."""

import base64
import re
import subprocess
import zlib
from xml.etree import ElementTree

import numpy as np

from moorings.demo import model, picture, strip
from support import MOORINGS


def test_the_demo_matches_the_serial_run_draws_it_and_frees_everything(tmp_path):
    said = subprocess.check_output([MOORINGS, "demo"], cwd=tmp_path, text=True, timeout=280)
    assert "bit for bit" in said
    assert len(re.findall(r"^day .* identical", said, re.MULTILINE)) == 7
    before, after = re.findall(r"(\d+) values +([\d.]+) MB", said)[-2:]
    assert int(before[0]) >= 7 * strip.REPORTS_A_DAY * 6 and after == ("0", "0.0")

    image = ElementTree.parse(tmp_path / "moorings-demo.svg").find(".//{*}image")
    png = base64.b64decode(image.get("href").partition(",")[2])
    pixels = zlib.decompressobj().decompress(png.partition(b"IDAT")[2])
    assert len(pixels) == (picture.WIDTH + 1) * picture.HEIGHT
    assert len(set(pixels)) > picture.SHADES


def test_the_model_keeps_its_water():
    geography = model.geography()
    geography[:, 2] = 0  # The sponge.
    first = model.first_state(geography)
    later = model.advance(first, geography, 200)
    assert np.abs(later[:, 0] - first[:, 0]).max() > 5
    assert abs(later[:, 0].mean(dtype=float) - first[:, 0].mean(dtype=float)) < 1e-4


def test_an_open_channel_stays_in_geostrophic_balance():
    geography = model.geography()
    geography[:, :3] = 0
    geography[:, 0, 1:] = geography[:, 1, 2:] = 1
    first = model.first_state(geography)
    later = model.advance(first, geography, 50)
    # Out of balance, v would reach f * u * t = 0.135 m/s.
    assert np.abs(later[:, 2, 40:-40]).max() < 1e-3
