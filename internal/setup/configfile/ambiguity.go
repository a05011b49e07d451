package configfile

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

var (
	// leadingZeroNumber is octal in YAML 1.1 and to the decoder, but decimal in YAML 1.2.
	leadingZeroNumber = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
	// dottedThousandsNumber is a thousand times larger to a reader who separates thousands by dots.
	dottedThousandsNumber = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}\.000$`)
	// numberSignText is a comment that probably continues a name, as in "Acme #1".
	numberSignText = regexp.MustCompile(`^#[0-9]`)
)

// checkDocument names each ambiguous value of data, which decodes into a targetType without an error.
func checkDocument(data []byte, targetType reflect.Type) error {
	var document yaml.Node
	if err := yaml.Load(data, &document); err != nil {
		return err
	}
	return checkNode(&document, "the file", targetType)
}

// checkNode checks the value of the key name. A nil targetType accepts anything.
func checkNode(node *yaml.Node, name string, targetType reflect.Type) error {
	for targetType != nil && targetType.Kind() == reflect.Pointer {
		targetType = targetType.Elem()
	}
	if targetType == nil {
		return nil
	}
	var errs []error
	switch node.Kind {
	case yaml.DocumentNode:
		return checkNode(node.Content[0], name, targetType)
	case yaml.AliasNode:
		return checkNode(node.Alias, name, targetType)
	case yaml.ScalarNode:
		return checkScalar(node, name, targetType.Kind())
	case yaml.SequenceNode:
		for _, item := range node.Content {
			errs = append(errs, checkNode(item, "an item of "+name, findValueType(targetType, "")))
		}
	case yaml.MappingNode:
		for index := 0; index < len(node.Content); index += 2 {
			key := node.Content[index].Value
			errs = append(errs, checkNode(node.Content[index+1], key, findValueType(targetType, key)))
		}
	}
	return errors.Join(errs...)
}

// findValueType returns the type of the value that container holds under key, or nil.
func findValueType(container reflect.Type, key string) reflect.Type {
	switch kind := container.Kind(); {
	case key == "<<": // YAML's merge key
		return container
	case kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		return container.Elem()
	case kind != reflect.Struct:
		return nil
	}
	for _, field := range reflect.VisibleFields(container) {
		if tagName, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); cmp.Or(tagName, strings.ToLower(field.Name)) == key {
			return field.Type
		}
	}
	return nil
}

// checkScalar quotes no text, which may be a secret.
func checkScalar(node *yaml.Node, name string, kind reflect.Kind) error {
	const quoteHint = "put text in double quotes"
	isNumber := kind >= reflect.Int && kind <= reflect.Float64
	if !isNumber && kind != reflect.String && kind != reflect.Bool {
		if node.ShortTag() == "!!null" && node.Value == "" {
			return fmt.Errorf("line %d: %s has no value; remove the key, or write [] for an empty list or {} for an empty mapping", node.Line, name)
		}
		return nil
	}
	var problem string
	switch isPlain := node.Style == 0; {
	case node.ShortTag() == "!!null":
		problem = "has no value, since YAML reads #text as a comment and null as nothing; " + quoteHint + ", or remove the key"
	case !strings.HasPrefix(node.ShortTag(), "!!"):
		problem = "starts with !, which YAML reads as a tag; " + quoteHint
	case isPlain && isNumber && leadingZeroNumber.MatchString(node.Value):
		problem = fmt.Sprintf("is %s, which may be octal or decimal; remove the leading zeros", node.Value)
	case isNumber && dottedThousandsNumber.MatchString(node.Value):
		problem = fmt.Sprintf("is %s, whose dot may separate thousands; remove the dot, or the zeros with it", node.Value)
	case isPlain && kind == reflect.String && numberSignText.MatchString(node.LineComment):
		problem = "ends before its #, which YAML reads as the start of a comment; " + quoteHint + ", or put a space after #"
	default:
		return nil
	}
	return fmt.Errorf("line %d: %s %s", node.Line, name, problem)
}
