package summary

import (
	"bytes"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// testcuts-5
func TestConvertedSummaryEqualsOneSealedWithoutAmbiguity(t *testing.T) {
	for _, missing := range []traffic.Reason{"", traffic.ReasonDeadInput} {
		sealBoth := func(isConverted bool) []byte {
			received, sent := measure(keyedSchema, 1, 20, 8, 1), measure(keyedSchema, 0.1, 30, 8, 2)
			received.Missing, received.LostSamples, received.AmbiguousSamples = missing, 3, 2
			sent.Direction, sent.CutOffSamples[1] = traffic.Egress, 5
			if isConverted {
				received.ConvertAmbiguityToLoss()
				sent.ConvertAmbiguityToLoss()
			}
			options := Options{Edge: 3, InstanceID: 4, Schema: keyedSchema}
			return mustJoin(t, Seal(options, received, newRandom(1)), Seal(options, sent, newRandom(2)))
		}
		original, expected := sealBoth(false), sealBoth(true)
		actual := ConvertAmbiguityToLoss(original)
		// A missing direction has flags that no reader uses, so its bytes may differ.
		if missing == "" && !bytes.Equal(actual, expected) {
			t.Errorf("the result is %x, expected %x", actual, expected)
		}
		for _, direction := range []traffic.Direction{traffic.Ingress, traffic.Egress} {
			actualHeader, expectedHeader := mustDecode(t, actual).SelectDirection(direction).Header, mustDecode(t, expected).SelectDirection(direction).Header
			if actualHeader != expectedHeader {
				t.Errorf("with the reason %q the header is %+v, expected %+v", missing, actualHeader, expectedHeader)
			}
		}
		if ConvertAmbiguityToLoss(expected) != nil || ConvertAmbiguityToLoss(original[:len(original)-1]) != nil {
			t.Errorf("with the reason %q a converted or truncated summary has a result, expected nil", missing)
		}
	}
}
