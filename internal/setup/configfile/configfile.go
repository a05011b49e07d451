// Package configfile reads and writes YAML configuration files.
package configfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"

	"go.yaml.in/yaml/v4"

	"github.com/rivermark/sketchmon/internal/atomicfile"
)

// Load decodes the YAML file at path over the defaults already in target. An
// unknown key is an error, and so is a value that YAML reads differently from how it looks.
// If target has a Validate method, Load calls it.
func Load(path string, target any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := yaml.Load(data, target, yaml.WithKnownFields()); err != nil {
		return fmt.Errorf("%s: %s", path, describeLoadError(err))
	}
	if err := checkDocument(data, reflect.TypeOf(target)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if validator, ok := target.(interface{ Validate() error }); ok {
		if err := validator.Validate(); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// LoadValidKeys decodes what it can of a file that Load has refused. The last value of a repeated key applies.
func LoadValidKeys(path string, target any) {
	data, _ := os.ReadFile(path) // Load has returned both errors.
	_ = yaml.Load(data, target, yaml.WithUniqueKeys(false))
}

// loadErrorPhrases rewrites the decoder's messages, which name Go types, in the file's terms. It drops the quoted text
// that may be a token or a password, and keeps that of a number or a duration.
var loadErrorPhrases = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`^yaml: construct errors: `), ""},
	{regexp.MustCompile(`<unknown position>: yaml: no documents in stream`), "the file is empty"},
	{regexp.MustCompile(`field ([^\s:=]+)[ =][^;]+? not found in type [^;]+`), `the key "$1" needs a colon and a space before its value`},
	{regexp.MustCompile(`field ([^\s:]+):\S+ not found in type [^;]+`), `the key "$1" needs a space after its colon`},
	{regexp.MustCompile(`field (\S+) not found in type [^;]+`), `unknown key "$1"`},
	{regexp.MustCompile(`unknown anchor .* referenced`), "a value starts with *, which YAML reads as an alias of an unknown anchor; put text in double quotes"},
	{regexp.MustCompile(`mapping key "\d{3}" already defined[^;]*`), "a number has thousands separators, and a comma ends a value here; write 1000000 or 1e6"},
	{regexp.MustCompile("cannot construct !!str (`[-+]?[0-9]*\\.?[0-9]+(?:[eE][-+]?[0-9]+)?`) into (float|u?int)\\d*"), "$1 is in quotes, which make it text; remove them"},
	{regexp.MustCompile(`cannot construct !!seq into string`), "expected one text, not a list; for several names, write eth0, eth1 without brackets"},
	{regexp.MustCompile(`cannot construct !!\w+ ([^;]+) into (float|u?int)\d*`), "$1 is not a plain number of the required type and range"},
	{regexp.MustCompile(`cannot construct !!\w+ ([^;]+) into time.Duration`), "$1 is not a duration such as 30m"},
	{regexp.MustCompile(`cannot construct [^;]+ into \[\][^;]+`), "expected a list"},
	{regexp.MustCompile("cannot construct \\S+ `[^`]*` into bool"), "expected true or false"},
	{regexp.MustCompile("cannot construct \\S+ `[^`]*` into [^;]+"), "expected keys with values"},
	{regexp.MustCompile("cannot construct \\S+ `[^`]*` as a "), "a value does not have the type of its tag "},
}

// A key is quoted only if it looks like a name. A token has many digits or capitals, and a URL has punctuation.
var (
	quotedKeyPattern = regexp.MustCompile(`key "((?:[^"\\]|\\.)*)"`)
	nameLikePattern  = regexp.MustCompile(`^[\pL_. -]*\d?[\pL_. -]*$`)
	tokenLikePattern = regexp.MustCompile(`[A-Z\d]{16}`)
)

func describeLoadError(err error) string {
	text := err.Error()
	for _, phrase := range loadErrorPhrases {
		text = phrase.pattern.ReplaceAllString(text, phrase.replacement)
	}
	return quotedKeyPattern.ReplaceAllStringFunc(text, func(phrase string) string {
		if key := quotedKeyPattern.FindStringSubmatch(phrase)[1]; nameLikePattern.MatchString(key) && !tokenLikePattern.MatchString(key) {
			return phrase
		}
		return "key (not shown, since it may be a secret)"
	})
}

// Save writes value as YAML with WriteFile.
func Save(path string, value any) error {
	data, err := yaml.Dump(value, yaml.WithLineWidth(-1))
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, data)
}

// writeSlots limits the concurrent calls of WriteFile, each of which blocks a thread. The 12,000 edges
// that a load generator starts on one disk otherwise exceed the kernel's default of 32,768 threads.
var writeSlots = make(chan struct{}, 64)

// WriteFile replaces the file at path atomically and durably. Only its owner can read it.
func WriteFile(path string, data []byte) error {
	writeSlots <- struct{}{}
	defer func() { <-writeSlots }()
	directory := filepath.Dir(path)
	if err := atomicfile.WriteFile(path, data, 0o600); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// ResolvePaths interprets each relative, non-empty path against the directory of configPath.
func ResolvePaths(configPath string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(configPath), *path)
		}
	}
}
