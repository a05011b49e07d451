package customer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestPrefixListerReportsSharedAddresses(t *testing.T) {
	m, err := ReadCSV(strings.NewReader("10.0.0.0/14,outer,\n10.1.0.0/16,inner,\n10.1.1.0/24,inner,\n10.1.128.0/17,outer,\n2001:db8::/32,inner,\n"+
		"192.0.2.0/24,host,\n192.0.2.1/32,web,443\n192.0.2.128/25,none,\n"), nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"outer": "false 10.0.0.0/16 10.1.128.0/17 10.2.0.0/15", "inner": "false 10.1.0.0/17 2001:db8::/32",
		"host": "true 192.0.2.0/25", "web": "true 192.0.2.1", NoneName: "true",
	} {
		id, _ := m.ID(name)
		prefixes, isShared := m.NewPrefixLister()(id)
		actual := fmt.Sprint(isShared)
		for _, prefix := range prefixes {
			actual += " " + traffic.DstAddr.Fields()[0].Format(prefix, nil)
		}
		if actual != expected {
			t.Errorf("%s has %q, expected %q", name, actual, expected)
		}
	}
}
