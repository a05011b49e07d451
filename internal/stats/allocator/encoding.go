package allocator

import (
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/planpb"
)

// Limits, proposals and checkpoints are JSON, so that a new field needs no second
// declaration. JSON has neither infinite numbers nor structured keys, so both become strings.
var (
	exchangeMarshalers = json.JoinMarshalers(
		json.MarshalToFunc(func(encoder *jsontext.Encoder, value float64) error {
			return encoder.WriteValue(append(strconv.AppendFloat(append(encoder.AvailableBuffer(), '"'), value, 'g', -1, 64), '"'))
		}),
		json.MarshalToFunc(func(encoder *jsontext.Encoder, key WatchedKey) error {
			encoded, err := json.Marshal(key)
			if err != nil {
				return err
			}
			return encoder.WriteToken(jsontext.String(string(encoded)))
		}),
	)
	exchangeUnmarshalers = json.JoinUnmarshalers(
		unmarshalString(func(text string, value *float64) (err error) {
			*value, err = strconv.ParseFloat(text, 64)
			return err
		}),
		unmarshalString(func(text string, key *WatchedKey) error { return json.Unmarshal([]byte(text), key) }),
	)
)

func unmarshalString[Value any](parse func(string, *Value) error) *json.Unmarshalers {
	return json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, value *Value) error {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		return parse(token.String(), value)
	})
}

// encodeExchange encodes the exported fields of a loadStatistics or fleetLimits exactly.
func encodeExchange(value any) []byte {
	encoded, err := json.Marshal(value, json.WithMarshalers(exchangeMarshalers), json.OmitZeroStructFields(true))
	if err != nil {
		panic(fmt.Sprintf("allocator: encode %T: %v", value, err))
	}
	return encoded
}

func decodeExchange(encoded []byte, value any) error {
	return json.Unmarshal(encoded, value, json.WithUnmarshalers(exchangeUnmarshalers))
}

// EncodeStatisticsJSON returns message in the form that a planner of release 94e35a2e reads.
func EncodeStatisticsJSON(message *planpb.Statistics) []byte {
	directions := map[traffic.Direction]*loadStatistics{}
	for direction, part := range message.GetDirections() {
		directions[traffic.Direction(direction)] = convertStatisticsMessage(part)
	}
	return encodeExchange(directions)
}

// DecodeStatisticsJSON is the inverse of EncodeStatisticsJSON.
func DecodeStatisticsJSON(encoded []byte) (*planpb.Statistics, error) {
	var directions map[traffic.Direction]loadStatistics
	if err := decodeExchange(encoded, &directions); err != nil {
		return nil, fmt.Errorf("decode a shard's statistics: %w", err)
	}
	message := &planpb.Statistics{Directions: map[uint32]*planpb.LoadStatistics{}}
	for direction, part := range directions {
		message.Directions[uint32(direction)] = part.convertToMessage()
	}
	return message, nil
}
