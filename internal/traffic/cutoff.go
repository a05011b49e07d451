package traffic

const (
	portFields FieldSet = 1<<SrcPort | 1<<DstPort
	flagFields FieldSet = 1 << TCPFlags
)

// CutOffSets has each set of fields that the copy of a packet can lack although it holds the addresses.
// Their order is part of the summary format.
var CutOffSets = [...]FieldSet{flagFields, portFields, portFields | flagFields, 1<<Protocol | portFields | flagFields}

// ListAbsentFields returns the fields that s lacks although its protocol may have them: one of CutOffSets, or none.
// They were cut off, unless the packet is a later fragment or is not IP.
func (s *Sample) ListAbsentFields() (fields FieldSet) {
	if s.Protocol == None {
		return CutOffSets[len(CutOffSets)-1]
	}
	if s.DstPort == None && HasPorts(uint8(s.Protocol-1)) {
		fields = portFields
	}
	if s.TCPFlags == None && s.Protocol == EncodeOctet(ProtocolTCP) {
		fields |= flagFields
	}
	return fields
}

// ClearCutOffFields returns tuple, which belongs to d, with none in each field that the copy of a packet can lack.
func (d Dimension) ClearCutOffFields(tuple Tuple) Tuple {
	for index, field := range d.Fields() {
		if CutOffSets[len(CutOffSets)-1].Contains(field.ID) {
			tuple[index] = Value{}
		}
	}
	return tuple
}

// MayMatch reports whether sample meets every condition that is not on one of unknownFields.
func (f Filter) MayMatch(sample *Sample, unknownFields FieldSet) bool {
	for i := range f {
		if !unknownFields.Contains(f[i].Field.ID) && !f[i].Values.Contains(f[i].Field.read(*sample)) {
			return false
		}
	}
	return true
}
