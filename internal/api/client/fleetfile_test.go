package client_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestConcatenatedFleetFilesEnrollNoHeader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet.csv")
	testkit.RequireNoError(t, os.WriteFile(path, []byte("edge,region,direction\nfra-1,fra,ingress\n\ufeffEdge,Region,Direction\nams-1,ams,\n"), 0o600))
	edges, err := client.ReadFleetFile(path)
	if err != nil || len(edges) != 2 || edges[0].Directions != traffic.IngressOnly {
		t.Errorf("the edges are %+v with the error %v, expected two, of which the first counts only ingress", edges, err)
	}
	testkit.RequireNoError(t, os.WriteFile(path, []byte("edge,region,direction\nfra-1,fra,ingress\nedge,region\nams-1,ams\n"), 0o600))
	if edges, err := client.ReadFleetFile(path); err == nil {
		t.Errorf("with two different headers the edges are %+v, expected an error", edges)
	}
}

func TestFleetFileRefusesUnknownColumnsAndReplacedNames(t *testing.T) {
	path := testkit.WriteFile(t, "fleet.csv", "edge,region,Peak Rate,Rack\nfra-1,fra,9000000,7\n")
	if _, err := client.ReadFleetFile(path, "rack"); err == nil || !strings.Contains(err.Error(), `unknown column "Peak Rate", beside`) {
		t.Errorf("the error is %v, expected it to name only the column Peak Rate", err)
	}
	if edges, err := client.ReadFleetFile(path, "rack", "peak rate"); err != nil || len(edges) != 1 {
		t.Errorf("with both columns ignored the edges are %+v with the error %v, expected one", edges, err)
	}
	for _, row := range []string{"1.23457E+11,fra", "fra-1,Err:502"} {
		if _, err := client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", "edge,region\n"+row)); err == nil || !strings.Contains(err.Error(), "spreadsheet") {
			t.Errorf("the row %s gives the error %v, expected it to name the spreadsheet", row, err)
		}
	}
}

func TestFurtherColumnsOfFleetFileAreLabels(t *testing.T) {
	edges, err := client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", "edge,Role,region,label.rack\nfra-1,cache,fra,007\nfra-2,,fra,\n"))
	if err != nil || len(edges) != 2 || !maps.Equal(edges[0].Labels, traffic.Labels{"role": "cache", "rack": "007"}) || len(edges[1].Labels) != 0 {
		t.Errorf("the edges are %+v with the error %v, expected labels only on the first", edges, err)
	}
	for _, content := range []string{"edge,region,role\nfra-1,fra,a+b\n", "edge,region,role,label.role\nfra-1,fra,a,b\n"} {
		if _, err := client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", content)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gives %v, expected an error in line 2", content, err)
		}
	}
}

func TestMisspelledSettingOfFleetFileIsNoLabel(t *testing.T) {
	readColumn := func(header string) error {
		_, err := client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", "edge,region,"+header+"\nfra-1,fra,9000000\n"))
		return err
	}
	for header := range strings.FieldsSeq("peak_rate PeakRate peak pps max_pps Mpps rate pkt_rate peek_packet_rate paek_pps dir directon diretcions ingress_only shard_id shrad shad") {
		if err := readColumn(header); err == nil || !strings.Contains(err.Error(), "label.NAME") {
			t.Errorf("the column %s gives the error %v, expected a refusal that names label.NAME", header, err)
		}
	}
	for header := range strings.FieldsSeq("label.peak_rate label.shared role rack operator corporate apps directory board provider hostname") {
		if err := readColumn(header); err != nil {
			t.Errorf("the column %s gives the error %v, expected a label", header, err)
		}
	}
}
