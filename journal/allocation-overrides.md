# Overrides
