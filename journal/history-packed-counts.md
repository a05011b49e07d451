# Storing counts at the precision that they have
