package testkit

import (
	"reflect"
	"strconv"
	"time"
)

// NewFilled returns a Value in which no field is zero and all numbers and strings differ. Each slice and map has
// two elements. A conversion that omits or swaps a field therefore fails a round trip. Every field must be exported.
func NewFilled[Value any]() (value Value) {
	fillValue(reflect.ValueOf(&value).Elem(), new(0))
	return value
}

func fillValue(value reflect.Value, counter *int) {
	*counter++
	if value.Type() == reflect.TypeFor[time.Time]() {
		value.Set(reflect.ValueOf(time.Unix(int64(*counter), 1).UTC()))
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			fillValue(field, counter)
		}
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), counter)
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	case reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
		for range 2 {
			key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
			fillValue(key, counter)
			fillValue(element, counter)
			value.SetMapIndex(key, element)
		}
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(strconv.Itoa(*counter))
	default: // Convert panics unless the kind is a number.
		value.Set(reflect.ValueOf(*counter).Convert(value.Type()))
	}
}
