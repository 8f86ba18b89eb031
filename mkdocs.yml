# `make site` builds this into build/site. Paths are from the repository's root: see the hook.
site_name: Moorings
site_description: Share large in-memory values between processes and hosts by handle
site_dir: build/site
# So that the pages can be opened as files. Only the search needs a server.
use_directory_urls: false
hooks: [scripts/site_hook.py]
extra_css: [docs/site.css]

strict: true
validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn
not_in_nav: |
  /journal/
  /bench/results/

nav:
  - Home: README.md
  - Guide:
      - docs/guide/start.md
      - docs/guide/concepts.md
      - docs/guide/checkpoints.md
      - docs/guide/streams.md
      - docs/guide/mpi.md
      - docs/guide/global-arrays.md
      - docs/guide/c-and-fortran.md
      - docs/guide/asyncio.md
      - docs/guide/dask.md
      - docs/guide/process-pools.md
      - docs/guide/xarray.md
      - docs/guide/other-arrays.md
      - docs/guide/notebooks.md
      - examples/ensemble/README.md
      - examples/output/README.md
  - Reference:
      - docs/reference/api.md
      - docs/reference/signatures.md
      - docs/reference/fortran.md
      - docs/reference/c.md
      - docs/reference/promises.md
      - docs/reference/limits.md
      - docs/reference/known-issues.md
      - docs/reference/performance.md
      - docs/reference/comparison.md
      - CHANGELOG.md
      - docs/reference/older-upgrades.md
  - Operations:
      - docs/operations/cluster.md
      - docs/operations/memory.md
      - docs/operations/failures.md
      - docs/operations/watching.md
      - docs/operations/recovery.md
      - docs/operations/errors.md
      - docs/operations/security.md
  - Internals:
      - docs/internals/architecture.md
      - docs/internals/walkthrough.md
      - docs/internals/node.md
      - docs/internals/protocol.md
      - docs/internals/listing.md
      - docs/internals/keepers.md
      - docs/internals/placement.md
      - docs/internals/messages.md
      - docs/internals/tickets.md
      - docs/internals/names-and-streams.md
      - docs/internals/log.md
      - docs/internals/membership.md
      - docs/internals/bounds.md
      - docs/internals/save-format.md
      - docs/internals/glossary.md
      - docs/internals/testing.md
      - testing/check/README.md
      - bench/README.md
      - CONTRIBUTING.md
      - journal/README.md

theme:
  name: material
  font: false # No request leaves the reader's machine.
  features: [navigation.tabs, navigation.footer, content.code.copy]
  icon:
    logo: material/anchor
  palette:
    - media: "(prefers-color-scheme: light)"
      primary: blue grey
    - media: "(prefers-color-scheme: dark)"
      primary: blue grey
      scheme: slate

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc:
      permalink: true
      # The anchors that GitHub makes, so that one link serves both.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            allow_inspection: false
            docstring_style: null
            filters: ["!^_", "^__getitem__$"]
            heading_level: 3
            inherited_members: true
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_bases: false
            show_if_no_docstring: true
            show_root_heading: true
            show_signature_annotations: true
            show_source: false
