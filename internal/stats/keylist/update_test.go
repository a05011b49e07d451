package keylist

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func drawList(t *rapid.T) *List {
	var values Values
	for index, first := range []uint64{traffic.IPv4Base, 0, 0} {
		values[index] = rapid.SliceOfNDistinct(rapid.Uint64Range(first, first+300), 1, 40, rapid.ID).Draw(t, "values")
		slices.Sort(values[index])
	}
	return New(values)
}

// TestReceiverHoldsTheNewestAppliedLists sends differences against any earlier lists, and loses some of them.
func TestReceiverHoldsTheNewestAppliedLists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var receiver Receiver
		var expected Assignment
		sent := []Lists{{}}
		var applied []Lists
		for epoch := range traffic.Epoch(12) {
			assigned := Assignment{
				epoch, Holding{Lists{drawList(t), drawList(t)}, [ListCount]Inclusion{Inclusion(epoch % 3), Inclusion(epoch % 2)}},
				Quanta{Load: 30_000, BaseQuantum: 45, CoarseQuantum: 250},
			}
			base := rapid.SampledFrom(sent).Draw(t, "base")
			sent = append(sent, assigned.Lists)
			previous := receiver.FindAssignment(epoch - 1)
			expected.Quanta = Quanta{}
			if rapid.Bool().Draw(t, "isDelivered") {
				differences := Lists{base[0].ComputeDifference(assigned.Lists[0]), base[1].ComputeDifference(assigned.Lists[1])}
				if err := receiver.ApplyUpdate(EncodeUpdate(assigned, base, differences)); err != nil {
					t.Fatal(err)
				}
				isHeld := func(index int) bool {
					return slices.ContainsFunc(applied[max(len(applied)-3, 0):], func(held Lists) bool { return held[index].Digest() == base[index].Digest() })
				}
				if base == (Lists{}) || isHeld(RegionList) && isHeld(ShardList) {
					expected, applied = assigned, append(applied, assigned.Lists)
				}
			}
			actual := receiver.FindAssignment(epoch)
			if actual.Quanta != expected.Quanta || actual.Inclusions != expected.Inclusions || actual.Lists.Digests() != expected.Lists.Digests() {
				t.Fatalf("epoch %d has assignment %+v, expected %+v", epoch, actual, expected)
			}
			if actual := receiver.FindAssignment(epoch - 1); actual != previous {
				t.Fatalf("the update for epoch %d changed the previous epoch's assignment from %+v to %+v", epoch, previous, actual)
			}
		}
	})
}

func FuzzApplyUpdate(f *testing.F) {
	list := New(Values{{traffic.IPv4Base + 7, traffic.IPv6Base + 9}, {1, 2}, {0, 444}})
	held := Lists{list, list}
	f.Add(EncodeUpdate(Assignment{Epoch: 1, Quanta: Quanta{CoarseQuantum: 64}}, Lists{}, held))
	f.Add(EncodeUpdate(Assignment{Epoch: 1}, held, Lists{New(Values{2: {54, 444}}), nil}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var receiver Receiver
		if err := receiver.ApplyUpdate(EncodeUpdate(Assignment{}, Lists{}, held)); err != nil {
			t.Fatal(err)
		}
		_ = receiver.ApplyUpdate(encoded) // A refused update must leave valid lists too.
		for _, list := range receiver.recent[0].Lists {
			if decoded, err := Decode(list.Encode()); err != nil || decoded.Digest() != list.Digest() {
				t.Fatalf("a held list does not survive its encoding: %v", err)
			}
		}
	})
}
