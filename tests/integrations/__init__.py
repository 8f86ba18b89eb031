"""Other languages and libraries."""
