# Removing direct delivery

This removes [direct delivery](direct-delivery.md), which had come to cost the full load its rate.
