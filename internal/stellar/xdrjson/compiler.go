package xdrjson

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	goxdr "github.com/xdrpp/goxdr/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

// compiler holds the converter of each struct and union that it has begun, which ends the recursion of types.
type compiler map[reflect.Type]*converter

// member is a field of a struct, or the element of an array.
type member struct {
	name  string
	value goxdr.XdrType
}

// memberList is a goxdr.XDR that collects what it is asked to marshal.
type memberList []member

func (*memberList) Sprintf(format string, arguments ...any) string {
	return fmt.Sprintf(format, arguments...)
}
func (l *memberList) Marshal(name string, value goxdr.XdrType) { *l = append(*l, member{name, value}) }

func (k compiler) compileType(prototype goxdr.XdrType) converter {
	if convert, isSpecial := stringForms[prototype.XdrTypeName()]; isSpecial {
		return convert
	}
	var members memberList
	switch value := prototype.(type) {
	case goxdr.XdrTypedef:
		return k.compileType(value.XdrUnwrap())
	case *goxdr.XdrBool:
		return func(c *conversion) { c.output = strconv.AppendBool(c.output, c.ReadUint32() != 0) }
	case goxdr.XdrEnum:
		return compileEnum(value)
	case *goxdr.XdrInt32:
		return func(c *conversion) { c.output = strconv.AppendInt(c.output, int64(int32(c.ReadUint32())), 10) }
	case *goxdr.XdrUint32:
		return func(c *conversion) { c.output = strconv.AppendUint(c.output, uint64(c.ReadUint32()), 10) }
	case *goxdr.XdrInt64:
		return quote(func(c *conversion) { c.output = strconv.AppendInt(c.output, int64(c.ReadUint64()), 10) })
	case *goxdr.XdrUint64:
		return quote(func(c *conversion) { c.output = strconv.AppendUint(c.output, c.ReadUint64(), 10) })
	case goxdr.XdrString:
		return quote(func(c *conversion) { c.writeEscaped(c.ReadPadded(c.readLength())) })
	case goxdr.XdrVarBytes:
		return quote(func(c *conversion) { c.output = hex.AppendEncode(c.output, c.ReadPadded(c.readLength())) })
	case goxdr.XdrArrayOpaque:
		sizeBytes := int(value.XdrArraySize())
		return quote(func(c *conversion) { c.output = hex.AppendEncode(c.output, c.ReadPadded(sizeBytes)) })
	case goxdr.XdrPtr:
		value.SetPresent(true)
		value.XdrMarshalValue(&members, "")
		return compileOptional(k.compileElement(value, members))
	case goxdr.XdrVec:
		value.XdrMarshalN(&members, "", 1)
		return compileArray(k.compileElement(value, members), (*conversion).readLength)
	case goxdr.XdrArray:
		value.XdrRecurse(&members, "")
		return compileArray(k.compileElement(value, members), func(*conversion) int { return len(members) })
	case goxdr.XdrAggregate:
		return k.compileAggregate(value)
	}
	panic(fmt.Sprintf("XDR type %T has no JSON form", prototype))
}

// compileElement compiles the element of an optional or an array. Only the container's name keeps that of a typedef.
func (k compiler) compileElement(container goxdr.XdrType, elements memberList) converter {
	if convert, isSpecial := stringForms[strings.TrimRight(container.XdrTypeName(), "*<>[]")]; isSpecial {
		return convert
	}
	return k.compileType(elements[0].value)
}

// compileAggregate compiles a struct or a union, through which alone a type can contain itself.
func (k compiler) compileAggregate(prototype goxdr.XdrAggregate) converter {
	convert, isKnown := k[reflect.TypeOf(prototype)]
	if !isKnown {
		convert = new(converter)
		k[reflect.TypeOf(prototype)] = convert
		if union, isUnion := prototype.(goxdr.XdrUnion); isUnion {
			*convert = k.compileUnion(union)
		} else {
			*convert = k.compileStruct(prototype)
		}
	}
	return func(c *conversion) {
		if c.depth++; c.depth > maxDepth {
			xdrcursor.Reject("values are nested over %d deep", maxDepth)
		} else {
			(*convert)(c)
		}
		c.depth--
	}
}

func quote(convert converter) converter {
	return func(c *conversion) {
		c.writeText(`"`)
		convert(c)
		c.writeText(`"`)
	}
}

func compileOptional(convert converter) converter {
	return func(c *conversion) {
		if c.ReadUint32() == 0 {
			c.writeText("null")
		} else {
			convert(c)
		}
	}
}

func compileArray(convert converter, readCount func(*conversion) int) converter {
	return func(c *conversion) {
		c.writeText("[")
		for index, count := 0, readCount(c); index < count; index++ {
			if index > 0 {
				c.writeText(",")
			}
			convert(c)
		}
		c.writeText("]")
	}
}

func (k compiler) compileStruct(prototype goxdr.XdrAggregate) converter {
	var members memberList
	prototype.XdrRecurse(&members, "")
	prefixes, converters := make([]string, len(members)), make([]converter, len(members))
	separator := "{"
	for index, field := range members {
		prefixes[index], separator = separator+strconv.Quote(formatFieldName(field.name))+":", ","
		converters[index] = k.compileType(field.value)
	}
	return func(c *conversion) {
		for index, convert := range converters {
			c.writeText(prefixes[index])
			convert(c)
		}
		c.writeText("}")
	}
}

// arm is one case of an enum or a union.
type arm struct {
	prefix  string
	convert converter // nil without a body
}

func compileArms(typeName string, arms map[int32]arm) converter {
	return func(c *conversion) {
		tag := int32(c.ReadUint32())
		selected, isValid := arms[tag]
		if !isValid {
			xdrcursor.Reject("%s has no case %d", typeName, tag)
		}
		if c.writeText(selected.prefix); selected.convert != nil {
			selected.convert(c)
			c.writeText("}")
		}
	}
}

func compileEnum(enum goxdr.XdrEnum) converter {
	arms := map[int32]arm{}
	for tag, name := range formatEnumNames(enum.XdrEnumNames()) {
		arms[tag] = arm{prefix: strconv.Quote(name)}
	}
	return compileArms(enum.XdrTypeName(), arms)
}

// compileUnion gives a case without a body as its name, and any other as an object with its name as the only key.
func (k compiler) compileUnion(union goxdr.XdrUnion) converter {
	arms := map[int32]arm{}
	names := map[int32]string{}
	if enum, isEnum := goxdr.XdrBaseType(union.XdrUnionTag()).(goxdr.XdrEnum); isEnum {
		names = formatEnumNames(enum.XdrEnumNames())
	} else {
		for tag := range union.XdrValidTags() {
			names[tag] = fmt.Sprint("v", tag)
		}
	}
	for tag, name := range names {
		if union.XdrUnionTag().SetU32(uint32(tag)); !union.XdrValid() {
			continue
		}
		if body := union.XdrUnionBody(); body == nil {
			arms[tag] = arm{prefix: strconv.Quote(name)}
		} else {
			arms[tag] = arm{"{" + strconv.Quote(name) + ":", k.compileType(body)}
		}
	}
	return compileArms(union.XdrTypeName(), arms)
}
