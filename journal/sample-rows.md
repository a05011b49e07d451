# Sample rows

Sixteen minutes after a flood, a query of fields that are not pushed gave "not found".
