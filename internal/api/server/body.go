package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/errortype"
)

func readBody(r *http.Request, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBytes+1))
	if err != nil {
		return nil, newBadRequest("read the request body: %v", err)
	}
	if int64(len(body)) > maxBytes {
		return nil, errortype.NewProblem(http.StatusRequestEntityTooLarge, "the request body exceeds %d bytes", maxBytes)
	}
	return body, nil
}

// decodeBody refuses a property that target lacks, and the absence of one that is not optional.
func decodeBody(r *http.Request, target any) error {
	body, err := readBody(r, maxJSONBytes)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newBadRequest("decode the JSON request body: %v", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return newBadRequest("the request body continues after its JSON value")
	}
	encoded, err := json.Marshal(target)
	if err != nil {
		return err
	}
	if absent := listAbsentProperties("", body, encoded); len(absent) > 0 {
		return newBadRequest("the request body lacks the required properties %s", strings.Join(absent, ", "))
	}
	return nil
}

// listAbsentProperties returns the paths of the properties that expected has and actual lacks, also in nested objects.
func listAbsentProperties(prefix string, actual, expected json.RawMessage) (paths []string) {
	var actualObject, expectedObject map[string]json.RawMessage
	if json.Unmarshal(expected, &expectedObject) != nil || json.Unmarshal(actual, &actualObject) != nil {
		return nil // The value is no object.
	}
	for _, name := range slices.Sorted(maps.Keys(expectedObject)) {
		// Go encodes an empty list as null.
		if value, exists := actualObject[name]; !exists || string(value) == "null" && string(expectedObject[name]) != "null" {
			paths = append(paths, prefix+name)
		} else {
			paths = append(paths, listAbsentProperties(prefix+name+".", value, expectedObject[name])...)
		}
	}
	return paths
}
