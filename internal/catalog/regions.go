package catalog

// HasRegion reports whether the named region belongs to a shard.
func (c *Catalog) HasRegion(name string) bool {
	_, exists := c.regionShards[name]
	return exists
}
