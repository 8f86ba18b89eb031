"""Gives the site the repository's own layout, so that the same links work in both."""

import re
from pathlib import Path

from mkdocs.structure.files import File, Files

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = ["bench", "docs", "examples", "journal", "testing/check"]
ON_THE_SITE = (".css", ".md", ".png", ".svg")
RELATIVE_LINK = re.compile(r"\[([^\[\]]+)\]\(([^):#]+)\)")


def on_files(files, config):
    paths = [*ROOT.glob("*.md"), *(path for name in FOLDERS for path in (ROOT / name).rglob("*"))]
    ours = [
        File(str(path.relative_to(ROOT)), str(ROOT), config.site_dir, config.use_directory_urls)
        for path in paths
        if path.suffix in ON_THE_SITE
    ]
    return Files([*ours, *(file for file in files if file.src_dir != config.docs_dir)])


def on_page_markdown(markdown, page, **_):
    """A link to code becomes plain text. A broken link is left for MkDocs to report."""

    def for_the_site(link):
        text, path = link.groups()
        target = Path(page.file.abs_src_path).parent / path
        if (target / "README.md").exists():
            return f"[{text}]({path.rstrip('/')}/README.md)"
        return text if target.exists() and target.suffix not in ON_THE_SITE else link[0]

    return RELATIVE_LINK.sub(for_the_site, markdown)
