# Site relays: the statistics
