package samples

import (
	"bytes"
	"flag"
	"fmt"
	"go/format"
	"math/bits"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var shouldRewrite = flag.Bool("rewrite", false, "write record_generated.go from the table of fields")

// slot is one number in a record.
type slot struct {
	// member is a member of traffic.Sample, of the type typeName.
	member, typeName string
	// The record holds member - base, shifted right by droppedBits, in width bits at shift in word.
	base               uint64
	droppedBits, width int
	word, shift        int
}

// listSlots returns the slots of a short or a long record. Only the address, the count and the lengths are no row of the table.
func listSlots(isShort bool) (slots []slot) {
	for _, field := range traffic.Fields() {
		if member, isStored := reflect.TypeFor[traffic.Sample]().FieldByName(field.Member); isStored {
			s := slot{member: field.Member, typeName: member.Type.Name(), width: field.Bits()}
			if common := field.CommonValues(); isShort {
				s.base, s.width = common.First.Low, bits.Len64(common.Last.Low-common.First.Low)
			}
			slots = append(slots, s)
		}
	}
	if isShort {
		return append(slots, slot{member: "DstAddr.Words[0]", typeName: "uint64", droppedBits: 32, width: 32}, slot{member: "Bytes", typeName: "uint64", width: 16})
	}
	return append(slots,
		slot{member: "DstAddr.Words[0]", typeName: "uint64", width: 64}, slot{member: "DstAddr.Words[1]", typeName: "uint64", width: 64},
		slot{member: "DstAddr.Family", typeName: "traffic.Family", width: 2}, slot{member: "Bytes", typeName: "uint64", width: 64},
		slot{member: "Count", typeName: "uint32", width: 32}, slot{member: "EncapsulationBytes", typeName: "int16", width: 16})
}

// placeSlots assigns slots to words that have usedBits, so that none spans two. It reports whether they fit.
func placeSlots(slots []slot, usedBits []int) bool {
	if len(slots) == 0 {
		return true
	}
	s := &slots[0]
	for s.word = range usedBits {
		if s.shift = usedBits[s.word]; s.shift+s.width > 64 || slices.Index(usedBits, s.shift) < s.word {
			continue
		}
		if usedBits[s.word] += s.width; placeSlots(slots[1:], usedBits) {
			return true
		}
		usedBits[s.word] -= s.width
	}
	return false
}

// generateRecord returns the functions of one kind of record, in the fewest words. Bit 0 of the first word is its kind.
func generateRecord(kind string, isShort bool) string {
	slots := listSlots(isShort)
	slices.SortStableFunc(slots, func(a, b slot) int { return b.width - a.width })
	wordCount := 1
	for !placeSlots(slots, append([]int{1}, make([]int, wordCount-1)...)) {
		wordCount++
	}
	terms := make([][]string, wordCount)
	if !isShort {
		terms[0] = []string{"1"}
	}
	var overflows []string
	var decoder, table strings.Builder
	for _, s := range slots {
		// applyOperator omits an operation that does nothing.
		applyOperator := func(text, operator string, operand uint64) string {
			if operand == 0 {
				return text
			}
			return fmt.Sprintf("(%s %s %d)", text, operator, operand)
		}
		value := map[string]string{"uint64": "s.%s", "int16": "uint64(uint16(s.%s))"}[s.typeName]
		if value == "" {
			value = "uint64(s.%s)"
		}
		value = applyOperator(applyOperator(fmt.Sprintf(value, s.member), "-", s.base), ">>", uint64(s.droppedBits))
		terms[s.word] = append(terms[s.word], applyOperator(value, "<<", uint64(s.shift)))
		if s.base != 0 || s.member == "Bytes" {
			overflows = append(overflows, applyOperator(value, ">>", uint64(s.width)))
		}
		fmt.Fprintf(&table, "%q: {%d, %d, %d, %d},\n", s.member, s.word, s.shift, s.width, s.base)
		stored := applyOperator(fmt.Sprintf("record[%d]", s.word), ">>", uint64(s.shift))
		if s.shift+s.width < 64 {
			stored = fmt.Sprintf("(%s & (1<<%d - 1))", stored, s.width)
		}
		fmt.Fprintf(&decoder, "s.%s = %s(%s)\n", s.member, s.typeName, applyOperator(applyOperator(stored, "<<", uint64(s.droppedBits)), "+", s.base))
	}
	var code strings.Builder
	fmt.Fprintf(&code, "\nconst %sWords = %d\n", strings.ToLower(kind), wordCount)
	if isShort {
		fmt.Fprintf(&code, "\nvar shortSlots = map[string]shortSlot{\n%s}\n", &table)
		fmt.Fprintf(&code, "\nfunc computeOverflow(s *traffic.Sample) uint64 {\nreturn %s\n}\n", strings.Join(overflows, " | "))
	}
	fmt.Fprintf(&code, "\nfunc encode%s(record *[longWords]uint64, s *traffic.Sample) {\n", kind)
	for word, list := range terms {
		fmt.Fprintf(&code, "record[%d] = %s\n", word, strings.Join(list, " | "))
	}
	fmt.Fprintf(&code, "}\n\nfunc decode%s(s *traffic.Sample, record *[%sWords]uint64) {\n%s}\n", kind, strings.ToLower(kind), &decoder)
	return code.String()
}

func TestRecordFollowsFieldTable(t *testing.T) {
	const path = "record_generated.go"
	expected, err := format.Source([]byte("// Code generated from the table of fields by go generate. DO NOT EDIT.\n\npackage samples\n\n" +
		"import \"github.com/rivermark/sketchmon/internal/traffic\"\n" + generateRecord("Short", true) + generateRecord("Long", false)))
	testkit.RequireNoError(t, err)
	if *shouldRewrite {
		testkit.RequireNoError(t, os.WriteFile(path, expected, 0o644))
	}
	if actual, err := os.ReadFile(path); !bytes.Equal(actual, expected) {
		t.Errorf("%s does not match traffic.Fields (read error: %v); run go generate", path, err)
	}
}
