package summary

// ConvertAmbiguityToLoss returns encoded with sketch.Totals.ConvertAmbiguityToLoss applied to each
// direction. It returns nil if that changes nothing, or if encoded is invalid.
func ConvertAmbiguityToLoss(encoded []byte) []byte {
	r := reader{data: encoded}
	identity := readIdentity(&r)
	converted, isChanged := identity.appendIdentity(nil), false
	for len(r.data) > 0 && r.err == nil {
		s := Summary{Header: readDirection(&r, identity)}
		tables, totals := r.data, s.Totals
		if s.Missing == "" {
			s.readTables(&r)
		}
		s.ConvertAmbiguityToLoss()
		isChanged = isChanged || s.Totals != totals
		converted = append(s.appendDirection(converted), tables[:len(tables)-len(r.data)]...)
	}
	if r.err != nil || !isChanged {
		return nil
	}
	return converted
}
