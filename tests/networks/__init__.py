"""Cut links, firewalls, strangers and the formats on the wire."""
