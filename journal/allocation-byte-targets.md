# Byte targets
