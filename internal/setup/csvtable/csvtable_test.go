package csvtable

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

var testFormat = Format{IgnoresUnknownColumns: true, Columns: []Column{{Name: "edge_name", Aliases: []string{"name"}}, {Name: "count"}, {Name: "note", Optional: true}}}

func readRows(input io.Reader) (rows []string, err error) {
	err = testFormat.Read(input, func(row *Row) error {
		count, err := row.Uint(1, 1_000_000)
		rows = append(rows, fmt.Sprintf("%s|%d|%s", row.Text(0), count, row.Text(2)))
		return err
	})
	return rows, err
}

func compress(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write([]byte(text))
	writer.Close()
	return buffer.String()
}

func TestSpreadsheetFormsGiveEqualRows(t *testing.T) {
	const plain = "edge_name,count\nzürich,12\nb,120000\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	for name, text := range map[string]string{
		"plain":           plain,
		"gzip":            compress(plain),
		"byte order mark": "\ufeff" + plain,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(plain, "\n", "\r"),
		"separator line":  "sep=;\n" + strings.ReplaceAll(plain, ",", ";"),
		"title":           "Edges, \"2027\" export\n,,\n" + plain,
		"empty rows":      "\nedge_name,count,\n  \nzürich,12,\n,,\nb,120000\n,,",
		"quotes":          "\"Edge Name \", \"COUNT\"\n\" zürich\", \"12\"\nb ,120000",
		"other columns":   "count\tname\tunused\tedge_name\n12\tx\t\tzürich\n120000\t\ty\tb\n",
		"invisible":       "edge_name,count\n\u200bzü\u00adrich\u2060,12\u200e\nb\u200d,120000\n\ufeff\n",
		"title of cells":  "Exported on,2027-01-08\n# edges,all\n" + plain,
		"multiline notes": "edge_name,count,unused\nzürich,12,\"one\nrack 7, row 2\"\nb,120000\n",
		"alias":           "name,count\nzürich,12.0\nb,1.20E+05\n",
	} {
		for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			if actual, err := readRows(input); err != nil || !slices.Equal(actual, []string{"zürich|12|", "b|120000|"}) {
				t.Errorf("%s: rows are %q, %v, expected zürich and b", name, actual, err)
			}
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	const start = "Title\r\n\r\nname;count\r\n\"a\r\nb\";1\r\n"
	longTable := compress("name,count\n" + strings.Repeat("a,1\n", 100_000))
	for text, expected := range map[string]string{
		"":                                    "table is empty",
		"Title\nname;total\na;1\n":            `line 2: header "name;total" has no column named count`,
		"# old\na,1\nname,count\nb,2\n":       `line 2: "a,1" looks like a data row, but is above the header in line 3`,
		start + "\"c;1\nd\";2\n":              `line 6: a quoted cell continues over 2 lines, and "d;2" in it`,
		"name,note,count\na,\"x,1\nb,y\",2\n": `line 2: a quoted cell continues over 2 lines, and "b,y,2" in it`,
		"name,count,x\na,1,\"5\nb,2,3\"\n":    `line 2: a quoted cell continues over 2 lines, and "b,2,3" in it`,
		"name,count,Count\n":                  "line 1: header has two columns named count",
		start + "c;1.000":                     `line 6: count "1.000" is ambiguous`,
		start + "c;1,000":                     `line 6: count "1,000" is not a non-negative number`,
		start + "c;NaN":                       `line 6: count "NaN" is not a non-negative number`,
		start + "c;-1":                        `line 6: count "-1" is not a non-negative number`,
		start + "c":                           `line 6: count "" is not a non-negative number`,
		start + "c;1.5":                       `line 6: count "1.5" is not an integer in [0, 1000000]`,
		start + "c;1000001":                   `line 6: count "1000001" is not an integer in [0, 1000000]`,
		start + "c;1;2":                       "line 6: row has 3 cells, but the table has 2 columns",
		start + "\"c;1\nd;2\n":                "line 6: extraneous or missing",
		start + strings.Repeat("c", 2<<20):    "after line 4: row is longer than 1048576 bytes",
		start + "\"" + strings.Repeat("c;1\n", 1<<20): "after line 4: row is longer than 1048576 bytes, or has an unclosed quote",
		longTable[:len(longTable)-4]:                  "unexpected EOF",
	} {
		if _, err := readRows(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %.60q: error is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("sep=;\r\nname;count;note\r\n\"a\r\nb\";1e3;\r\n")
	f.Add("\xff\xfen\x00a\x00")
	f.Fuzz(func(t *testing.T, text string) {
		expected, expectedError := readRows(strings.NewReader(text))
		actual, err := readRows(iotest.OneByteReader(strings.NewReader(text)))
		if (err == nil) != (expectedError == nil) || err == nil && !slices.Equal(actual, expected) {
			t.Fatalf("reading single bytes gives %q, %v, expected %q, %v", actual, err, expected, expectedError)
		}
	})
}
