"""All else is in pyproject.toml, which can't take the version from Cargo.toml."""

import tomllib
from pathlib import Path

from setuptools import setup

workspace = tomllib.loads(Path(__file__).with_name("Cargo.toml").read_text())["workspace"]
setup(version=workspace["package"]["version"])
