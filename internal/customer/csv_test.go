package customer

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func exportMap(t *testing.T, m *Map) string {
	t.Helper()
	var exported strings.Builder
	testkit.RequireNoError(t, m.WriteCSV(&exported))
	if readMap(t, exported.String(), m).Digest() != m.Digest() {
		t.Errorf("the export %q builds another map", exported.String())
	}
	return exported.String()
}

func TestExportEscapesFormulasReversibly(t *testing.T) {
	builder := NewBuilder(nil)
	expected := []string{"'=1+1", "'+1", "'-1", "'@SUM(A1)", "''=1", "'' =1", "'t Hoekje", "a=b"}
	for _, name := range []string{"=1+1", "+1", "-1", "@SUM(A1)", "'=1", "' =1", "'t Hoekje", "a=b"} {
		testkit.RequireNoError(t, builder.listCustomer(name))
	}
	records, err := csv.NewReader(strings.NewReader(exportMap(t, builder.Build()))).ReadAll()
	testkit.RequireNoError(t, err)
	for index, name := range expected {
		if actual := records[index+1][nameColumn]; actual != name {
			t.Errorf("cell is %q, expected %q", actual, name)
		}
	}
}

func TestColumnsThatChangeTheMeaningApplyOrAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"Proto;CIDR;Name;Port\nTCP/UDP;192.0.2.9;a;443\n41;::/0;a\n":                                                                                         "192.0.2.9/32,a,443,tcp\n192.0.2.9/32,a,443,udp\n::/0,a,,41\n",
		"network,netmask,customer\n10.0.0.0,255.0.0.0,a\n10.1.0.0,/16,b\n10.2.0.0/16,16,b\n10.3.0.0,1.6E+01,b\n":                                             "10.0.0.0/8,a\n10.1.0.0/16,b\n10.2.0.0/16,b\n10.3.0.0/16,b\n",
		"prefix,customer,Source Port,active,source,vlan\n10.0.0.0/8,a,any,Yes,crm,7\n":                                                                       "10.0.0.0/8,a\n",
		"prefix,customer,Support,Switch Port,Size,Parent Prefix,Network Mask,Routing Protocol\n10.0.0.0/24,a,24,Gi0/1,256,10.0.0.0/8,255.255.255.0,static\n": "10.0.0.0/24,a\n",
	} {
		if _, actual, _ := strings.Cut(exportMap(t, readMap(t, text, nil)), "\n"); actual != expected {
			t.Errorf("%q has the rows %q, expected %q", text, actual, expected)
		}
	}
	for header, cell := range map[string]string{
		"src_port": "53", "Source Prefix": "192.0.2.0/24", "last_ip": "10.0.0.9", "port_to": "90", "udp_port": "53",
		"direction": "egress", "enabled": "false", "disabled": "1", "valid_until": "2027-01-31", "mask": "255.0.255.0",
		"dport": "443", "Dest Port": "80-90", "ListenPort": "443", "TCP/UDP Port": "53", "Port No": "443", "sport": "53", "L4 Proto": "udp",
		"VipPort": "443", "Ports Open": "tcp/80 tcp/443", "Wildcard Mask": "0.0.0.255", "Network Mask": "255.255.0.0", "Bits": "16", "CIDR Length": "/16", "Prefix Size": "16", "Range End": "10.1.0.9", "IPv6 Prefix": "2001:db8::/32",
	} {
		_, err := ReadCSV(strings.NewReader("prefix,customer,"+header+"\n10.0.0.0,a,\n10.1.0.0,b,"+cell), nil)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), cell) {
			t.Errorf("column %s: error is %v, expected it to name line 3 and %q", header, err, cell)
		}
	}
}

// testwire-7 and testlinks-4
func TestColumnThatAddsOrExcludesPrefixesIsRefused(t *testing.T) {
	for isValid, cells := range map[bool]map[string]string{
		false: {
			"Excluded Prefix": "10.1.9.0/24", "Exclude Subnets": "10.1.8.0/24 10.1.9.0/24", "Exclusions": "10.1.9.1-10.1.9.9", "Exceptions": "10.1.9.1",
			"IPv6": "2001:db8::/48", "IPv6 Address": "2001:db8::1", "IPv6 Block": "2001:db8::/48", "Netblock": "10.2.0.0/16",
			"IPv6 Prefix": "2001:db8::/48, 2001:db9::/48", "Additional Prefixes": "10.1.0.0/24; 10.3.0.0/24", "Second Subnet": "10.2.0.0/16 (new)",
			"Excluded Prefixes": `[""10.1.9.0/24""]`, "Excl. Subnet": "DMZ: 10.1.9.*", "Excluded IPs": "{2001:db8::1}", "More Prefixes": `[""10.2.0.0/24""]`,
			"Other Prefixes": "10.2.0.1, 10.3.0.0/24", "Secondary Subnets": "10.2.0.1/24, 10.3.0.1/24",
		},
		true: {
			"Exclusions": "none", "Exclude From Billing": "yes", "IPv6": "no", "IPv6 Gateway": "2001:db8::1", "IPv4 Gateway": "10.1.0.1/16", "Parent Block": "10.0.0.0/8",
			"DHCP Range": "10.1.0.10 - 10.1.0.99", "Network Text": "10.1.0.0 255.255.0.0", "Subnet Notes": "moved from 10.9.0.0/16", "Blocked": "n/a",
			"Parent Range": "10.0.0.0 - 10.255.255.255", "Parent Network": "10.0.0.0 255.0.0.0", "IPv6 Router": "fe80::1/64", "Network DNS": "192.0.2.1, 192.0.2.2",
			"Subnet Gateways": "10.1.0.1/16, 10.1.0.2/16", "IPv6 Routers": "fe80::1/64, fe80::2/64",
		},
	} {
		for header, cell := range cells {
			_, err := ReadCSV(strings.NewReader("prefix,customer,"+header+"\n10.1.0.0/16,a,\""+cell+"\""), nil)
			if (err == nil) != isValid || !isValid && !strings.Contains(err.Error(), header) {
				t.Errorf("%q under %s gives the error %v, expected it to be valid: %t", cell, header, err, isValid)
			}
		}
	}
}

// testwire-7
func TestKnownBugFurtherPrefixesAreIgnoredInSomeColumns(t *testing.T) {
	for header, cell := range map[string]string{
		"Routes": "10.2.0.0/16", "Additional Prefixes": "10.2.0.1, 10.3.0.1", "Second Range": "10.2.0.0 - 10.2.0.255", "Second Network": "10.2.0.0 255.255.0.0",
	} {
		if _, err := ReadCSV(strings.NewReader("prefix,customer,"+header+"\n10.1.0.0/16,a,\""+cell+"\""), nil); err != nil {
			t.Errorf("%q under %s is refused with %v, so the bug is gone: make this a regression test", cell, header, err)
		}
	}
}

func TestSecondColumnOfOneMeaningIsRefusedIfItDiffers(t *testing.T) {
	for text, isValid := range map[string]bool{
		"prefix,customer,Port,Port Range\n10.0.0.0/8,a,,80-90":       false,
		"prefix,customer,Port,Port Range\n10.0.0.0/8,a,80,80":        true,
		"prefix,customer,Prefix Length,Mask\n10.0.0.0,a,,255.0.0.0":  false,
		"prefix,customer,Prefix Length,Mask\n10.0.0.0,a,8,255.0.0.0": true,
	} {
		if _, err := ReadCSV(strings.NewReader(text), nil); (err == nil) != isValid {
			t.Errorf("%q gives the error %v, expected it to be valid: %t", text, err, isValid)
		}
	}
}

func TestMapWithoutLineBreaksIsNotAnEmptyOne(t *testing.T) {
	for _, text := range []string{"prefix,customer,port10.0.0.0/8,a,80", "prefix,customer,ipv4_count10.0.0.0/8,a,1", "prefix,customer,note2001:db8::/32,a,"} {
		if _, err := ReadCSV(strings.NewReader(text), nil); err == nil || !strings.Contains(err.Error(), "line breaks") {
			t.Errorf("%q gives the error %v, expected it to name the line breaks", text, err)
		}
	}
}
