package configfile

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLoadNamesTheLineAndTheMistake(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	for text, expected := range map[string]string{
		"# comment":            "the file is empty",
		"share: 1\nshaer: 1":   `line 2: unknown key "shaer"`,
		"share: 5%":            "line 1: `5%` is not a plain number",
		"retention: 2 days":    "line 1: `2 days` is not a duration",
		"retention: 30":        "line 1: `30` is not a duration",
		"urls: https://a:7700": "line 1: expected a list",
		"{share: 1,000,000}":   "line 1: a number has thousands separators",
		"share: 1.000":         "line 1: share is 1.000, whose dot may separate thousands",
		`share: "0.05"`:        "line 1: `0.05` is in quotes",
		"interface: [a, b]":    "line 1: expected one text, not a list",
	} {
		var target struct {
			Share     float64
			Retention time.Duration
			URLs      []string
			Interface string
		}
		if err := WriteFile(path, []byte(text)); err != nil {
			t.Fatal(err)
		}
		if err := Load(path, &target); err == nil || !strings.HasPrefix(err.Error(), path+": "+expected) {
			t.Errorf("Load(%q) returned %v, expected %q", text, err, expected)
		}
	}
}

func TestLoadRefusesAmbiguousValues(t *testing.T) {
	type rule struct {
		Key    string
		Above  float64
		Count  *int `yaml:"row_count,omitempty"`
		Labels map[string]string
	}
	path := filepath.Join(t.TempDir(), "config.yaml")
	// An empty message means that the text is valid.
	for text, expected := range map[string]string{
		"rules:\n- key: #1 Hosting\n  above: 1":     "line 2: key has no value",
		"rules:\n- key: null":                       "line 2: key has no value",
		"rules:\n- key: Acme #1":                    "line 2: key ends before its #",
		"rules:\n- key: !Bang Hosting":              "line 2: key starts with !,",
		"rules:\n- above:":                          "line 2: above has no value",
		"rules:\n- above: 010":                      "line 2: above is 010, which may be octal",
		"rules:\n- row_count: 0_10":                 "line 2: row_count is 0_10, which may be octal",
		"rules:\n- <<: {above: 010}":                "line 2: above is 010",
		"rules:\n- labels:\n    team: #ops":         "line 3: team has no value",
		"rules:\n- row_count: 1.5":                  "line 2: ",
		"rules: []\n---\nrules: []":                 "document",
		"rules:\n- key: \"#1 Hosting\" #2\n":        "",
		"rules:\n- key: 010 # 1 port\n  above: 0.5": "",
		"rules:\n- above: 0 #1\n  labels: {}\n":     "",
		"rules:\n- labels:\n":                       "line 2: labels has no value",
		"rules: # none":                             "line 1: rules has no value",
	} {
		var target struct{ Rules []rule }
		if err := WriteFile(path, []byte(text)); err != nil {
			t.Fatal(err)
		}
		if err := Load(path, &target); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Load(%q) returned %v with %+v, expected %q", text, err, target, expected)
		}
	}
}

func TestErrorQuotesNoSecret(t *testing.T) {
	// The second is a token as pki.NewToken makes it, without a digit.
	for _, secret := range []string{"s3cret-pa55word", "QWERTZUIOPASDFGHJKLYXCVBNM"} {
		checkErrorsOmitSecret(t, secret)
	}
}

func checkErrorsOmitSecret(t *testing.T, secret string) {
	path := filepath.Join(t.TempDir(), "file.yaml")
	for _, format := range []string{
		"token: %s #1", "urls:\n- http://a:%s@b #1", "token: *%s", "token: !%s", "token: !%s a", "token: &%s", "%s", "token:%s", "{token:%s}", "urls: %s", "token: [%s]",
		"token: {%s}", "token: \"%s", "token: @%s", "inner: %s", "inner: !a %s", "token: !!int %s", "{token %s}", "{token=%s}",
		"%s:", "%s: a", "{%s}", "{%s:a}", "%s: a\n%[1]s: b", "urls:\n- http://a:%s@b:", "inner: {%s}",
	} {
		var target struct {
			Token string
			URLs  []string
			Inner struct{ Token string }
		}
		if err := WriteFile(path, fmt.Appendf(nil, format, secret)); err != nil {
			t.Fatal(err)
		}
		if err := Load(path, &target); err == nil || strings.Contains(err.Error(), secret[:4]) {
			t.Errorf("the error of %q is %v, expected one without the secret", format, err)
		}
	}
}
