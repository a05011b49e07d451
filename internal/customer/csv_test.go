package customer

import (
	"encoding/csv"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/setup/csvtable"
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

func TestOtherSpellingsOfColumnsApply(t *testing.T) {
	for text, expected := range map[string]string{
		"Proto;CIDR;Name;Port\nTCP/UDP;192.0.2.9;a;443\n41;::/0;a\n":                                             "192.0.2.9/32,a,443,tcp\n192.0.2.9/32,a,443,udp\n::/0,a,,41\n",
		"network,netmask,customer\n10.0.0.0,255.0.0.0,a\n10.1.0.0,/16,b\n10.2.0.0/16,16,b\n10.3.0.0,1.6E+01,b\n": "10.0.0.0/8,a\n10.1.0.0/16,b\n10.2.0.0/16,b\n10.3.0.0/16,b\n",
	} {
		if _, actual, _ := strings.Cut(exportMap(t, readMap(t, text, nil)), "\n"); actual != expected {
			t.Errorf("%q has the rows %q, expected %q", text, actual, expected)
		}
	}
}

func TestUnknownColumnIsRefusedUnlessItIsIgnored(t *testing.T) {
	for header, cell := range map[string]string{
		"src_port": "53", "Routes": "10.2.0.0/16", "Exclusions": "10.1.9.*", "Bits": "16", "enabled": "false", "Notes": "", "CIDR": "10.2.0.0/16", "Name": "web-lan", "#": "1",
	} {
		text := "prefix,customer," + header + "\n10.1.0.0/16,a," + cell
		if _, err := ReadCSV(strings.NewReader(text), nil, "other"); !errors.Is(err, csvtable.ErrUnknownColumn) || !strings.Contains(err.Error(), strconv.Quote(header)) {
			t.Errorf("column %s: the error is %v, expected ErrUnknownColumn with the header", header, err)
		}
		m, err := ReadCSV(strings.NewReader(text), nil, "other", strings.ToUpper(header))
		testkit.RequireNoError(t, err)
		if actual := exportMap(t, m); actual != "prefix,customer\n10.1.0.0/16,a\n" {
			t.Errorf("without column %s the map is %q, expected one row", header, actual)
		}
	}
}

func TestIgnoredColumnIsNotReadUnderAKnownName(t *testing.T) {
	for _, test := range []struct{ text, ignoredColumn, expectedRows string }{
		{"Name,Subnet,Mask,Tenant\nweb-lan,10.0.0.0,24,Acme\n", "Name", "10.0.0.0/24,Acme\n"},
		{"Name,Network,Customer ID\nweb-lan,10.0.0.0/24,C1\n", "Name", "10.0.0.0/24,C1\n"},
		{"Name,Network,Customer ID\nAcme,10.0.0.0/24,C1\n", "customer_id", "10.0.0.0/24,Acme\n"},
		{"prefix,customer,Port,Port Range\n10.0.0.0/8,a,24,80-90\n", "Port", "10.0.0.0/8,a,80-90\n"},
		{",prefix,customer\n0,10.0.0.0/8,a\n", "1", "10.0.0.0/8,a\n"},
	} {
		if _, err := ReadCSV(strings.NewReader(test.text), nil); !errors.Is(err, csvtable.ErrUnknownColumn) {
			t.Errorf("%q gives the error %v, expected ErrUnknownColumn", test.text, err)
		}
		m, err := ReadCSV(strings.NewReader(test.text), nil, test.ignoredColumn)
		testkit.RequireNoError(t, err)
		if _, actual, _ := strings.Cut(exportMap(t, m), "\n"); actual != test.expectedRows {
			t.Errorf("%q without %s has the rows %q, expected %q", test.text, test.ignoredColumn, actual, test.expectedRows)
		}
	}
	if _, err := ReadCSV(strings.NewReader("10.0.0.0/8,a,80\n"), nil, "port"); err == nil {
		t.Error("a table without a header was read with an ignored column, expected an error")
	}
}

func TestValueThatASpreadsheetHasReplacedIsNoName(t *testing.T) {
	for cell, expected := range map[string]string{
		"#N/A": "error value", "#REF!": "error value", "#NAME?": "error value", "#DIV/0!": "error value", "#NV": "error value", "#¡VALOR!": "error value",
		"########": "error value", "Err:502": "error value", "1.23457E+11": "shortened", "1,23457E+11": "shortened", "1E+15": "shortened",
	} {
		if _, err := ReadCSV(strings.NewReader("prefix;customer\n10.0.0.0/8;"+cell), nil); err == nil ||
			!strings.HasPrefix(err.Error(), "line 2: customer "+strconv.Quote(cell)) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected it to name line 2, the cell and %q", cell, err, expected)
		}
		// exportMap reads the export again, so a stored map with such a name stays usable.
		m := readMap(t, "prefix;customer\n10.0.0.0/8;'"+cell, nil)
		if _, exists := m.ID(cell); !exists || !strings.Contains(exportMap(t, m), "'"+cell) {
			t.Errorf("'%s gives the map %q, expected the customer %s", cell, exportMap(t, m), cell)
		}
	}
	for _, name := range []string{"#1 Hosting", "#ACME", "123456789012", "1E5", "3E+Partners"} {
		if _, exists := readMap(t, "10.0.0.0/8,"+name, nil).ID(name); !exists {
			t.Errorf("the map lacks the customer %q", name)
		}
	}
}

func TestExportHasAByteOrderMarkUnlessItIsASCII(t *testing.T) {
	for name, expected := range map[string]string{"Müller": "\ufeffprefix,customer\n10.0.0.0/8,Müller\n", "Miller": "prefix,customer\n10.0.0.0/8,Miller\n"} {
		if actual := exportMap(t, readMap(t, "10.0.0.0/8,"+name, nil)); actual != expected {
			t.Errorf("the export is %q, expected %q", actual, expected)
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

func TestMapThatNoEdgeWouldDownloadIsRefused(t *testing.T) {
	previous := &Map{names: slices.Repeat([]string{strings.Repeat("x", MaxNameBytes)}, MaxEncodedBytes/(1+MaxNameBytes))}
	if _, err := ReadCSV(strings.NewReader("192.0.2.0/24,acme"), previous); err == nil || !strings.Contains(err.Error(), "of all earlier ones") {
		t.Errorf("the error is %v, expected a refusal for the size of the names", err)
	}
}

func TestMaskThatContradictsItsPrefixIsRefused(t *testing.T) {
	if _, err := ReadCSV(strings.NewReader("subnet,mask,customer\n10.0.0.0/8,255.255.0.0,a\n"), nil); err == nil || !strings.Contains(err.Error(), "contradicts") {
		t.Errorf("ReadCSV returned %v, expected an error that names the contradiction", err)
	}
}
