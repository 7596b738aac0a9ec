package horizon

import (
	"encoding/base64"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"ledgersync/internal/query/decoded"
)

// fieldIndexes maps a struct type to the index path of each of its JSON names.
var fieldIndexes sync.Map

func getFieldIndexes(structType reflect.Type) map[string][]int {
	if cached, isCached := fieldIndexes.Load(structType); isCached {
		return cached.(map[string][]int)
	}
	indexes := map[string][]int{}
	for field := range structType.Fields() { // reflect.VisibleFields omits an asset's Type, which the operation's Type shadows.
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			indexes[name] = field.Index
		} else if field.Anonymous {
			for name, index := range getFieldIndexes(field.Type) {
				indexes[name] = slices.Concat(field.Index, index)
			}
		}
	}
	fieldIndexes.Store(structType, indexes)
	return indexes
}

// assignFields sets the fields of target, a struct of the SDK, by their JSON names. It drops the names that target lacks.
// It has the effect of encoding fields as JSON and decoding that into target, at a tenth of the cost.
func assignFields(target reflect.Value, fields decoded.Fields) error {
	indexes := getFieldIndexes(target.Type())
	for name, value := range fields {
		if index, isPresent := indexes[name]; isPresent {
			if err := assignValue(target.FieldByIndex(index), reflect.ValueOf(value)); err != nil {
				return fmt.Errorf("field %s: %w", name, err)
			}
		}
	}
	return nil
}

func assignValue(target, source reflect.Value) error {
	source = reflect.Indirect(source)
	switch {
	case !source.IsValid():
	case source.Type() == target.Type():
		target.Set(source)
	case target.Kind() == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return assignValue(target.Elem(), source)
	case target.Kind() == reflect.Struct:
		return assignFields(target, source.Interface().(decoded.Fields))
	case target.Kind() == reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), source.Len(), source.Len()))
		for index := range source.Len() {
			if err := assignValue(target.Index(index), source.Index(index)); err != nil {
				return err
			}
		}
	default:
		return assignScalar(target, source)
	}
	return nil
}

func assignScalar(target, source reflect.Value) error {
	switch {
	case source.Kind() == reflect.Slice:
		target.SetString(base64.StdEncoding.EncodeToString(source.Bytes()))
	case source.Kind() == reflect.Array: // a hash
		target.SetString(fmt.Sprint(source.Interface()))
	case source.Kind() == reflect.String && target.CanInt():
		number, err := strconv.ParseInt(source.String(), 10, 64)
		target.SetInt(number)
		return err
	case source.Kind() == reflect.String && target.CanUint():
		number, err := strconv.ParseUint(source.String(), 10, 64)
		target.SetUint(number)
		return err
	default:
		target.Set(source.Convert(target.Type()))
	}
	return nil
}
