package display

import (
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestEveryFormMarksTheRateOfALossAlert(t *testing.T) {
	now := time.Unix(1e9, 0)
	alerts := []alert.Alert{{Rule: "Flood", Key: "acme", Since: now, NoticedAt: now, LossEdges: []string{"fra-1", "fra-2"}}}
	for _, document := range []*Document{NewAlerts(alert.State{Alerts: alerts}, now), NewFirings(alerts), NewFiring(alert.FiringReport{Alert: alerts[0]})} {
		for format, expected := range map[Format]string{Table: "LATE LOSS of any key on fra-1, fra-2", CSV: ",true,fra-1;fra-2"} {
			var output strings.Builder
			testkit.RequireNoError(t, (&Printer{Output: &output, Format: format}).Print(document))
			if !strings.Contains(output.String(), expected) {
				t.Errorf("the output lacks %q:\n%s", expected, &output)
			}
		}
	}
}
