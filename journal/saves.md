# Saves
