package realdb

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"pgregory.net/rapid"
)

type texts = *rapid.Generator[string]

func printed[T any](format string, g *rapid.Generator[T]) texts {
	return rapid.Map(g, func(v T) string { return fmt.Sprintf(format, v) })
}

// joined fills a format with a draw from each generator.
func joined(format string, parts ...texts) texts {
	return rapid.Custom(func(t *rapid.T) string {
		var drawn []any
		for _, part := range parts {
			drawn = append(drawn, part.Draw(t, "part"))
		}
		return fmt.Sprintf(format, drawn...)
	})
}

func between(low, high int) texts { return printed("%02d", rapid.IntRange(low, high)) }

func orOneOf(g texts, special ...string) texts { return rapid.OneOf(g, g, rapid.SampledFrom(special)) }

func listOf(format string, g texts) texts {
	return rapid.Map(rapid.SliceOfN(g, 0, 3), func(items []string) string { return fmt.Sprintf(format, strings.Join(items, ",")) })
}

func dayUpTo(lastYear int) texts {
	return rapid.OneOf(
		joined("%s-%s-%s AD", printed("%04d", rapid.IntRange(1, lastYear)), between(1, 12), between(1, 28)),
		joined("%s-%s-%s AD", between(1900, 2100), between(1, 12), between(1, 28)),
		joined("%s-%s-%s BC", printed("%04d", rapid.IntRange(1, 4713)), between(1, 12), between(1, 28)))
}

var (
	integers = printed("%d", rapid.Int32())
	floats   = printed("%v", rapid.Map(rapid.Uint64(), math.Float64frombits))
	numbers  = rapid.StringMatching(`-?(0|[1-9][0-9]{0,40})(\.[0-9]{1,40})?(e-?[0-9]{1,3})?`)
	words    = rapid.OneOf(rapid.String(), rapid.StringMatching(`[$._%2E"\\{}, aid]{0,5}`)).Filter(func(s string) bool { return !strings.Contains(s, "\x00") })
	clock    = joined("%s:%s:%s.%s", between(0, 23), between(0, 59), between(0, 59), rapid.StringMatching(`[0-9]{1,6}`))
	zone     = joined("%s%s:%s", rapid.StringMatching(`[+-]`), between(0, 15), between(0, 59))
	instants = orOneOf(joined("%s %s%s", dayUpTo(294275), clock, zone), "infinity", "-infinity")
	points   = joined("(%s,%s)", floats, floats)
	quoted   = rapid.Map(words, func(s string) string {
		text, _ := json.Marshal(s) // a string always has a JSON form
		return string(text)
	})
)

func jsonOfDepth(depth int) texts {
	scalar := rapid.OneOf(numbers, integers, quoted, rapid.SampledFrom([]string{"null", "true", "false"}))
	if depth == 0 {
		return scalar
	}
	inner := jsonOfDepth(depth - 1)
	return rapid.OneOf(scalar, listOf("[%s]", inner), listOf("{%s}", joined("%s: %s", quoted, inner)))
}

// arrayOf draws an array of one or two dimensions, with nulls and any lower bound.
func arrayOf(g texts) texts {
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	item := orOneOf(rapid.Map(g, func(s string) string { return `"` + escape.Replace(s) + `"` }), "NULL")
	return rapid.OneOf(listOf("{%s}", item), joined("{{%s,%s},{%s,%s}}", item, item, item, item), joined("[%[1]s:%[1]s]={%[2]s}", between(-9, 9), item))
}

// valueKinds draws the text of a value of each family of types.
var valueKinds = []struct {
	typ  string
	text texts
}{
	{"bool", printed("%v", rapid.Bool())},
	{"int2", printed("%d", rapid.Int16())},
	{"int4", integers},
	{"int8", printed("%d", rapid.Int64())},
	{"float4", printed("%v", rapid.Map(rapid.Uint32(), math.Float32frombits))},
	{"float8", floats},
	{"numeric", orOneOf(numbers, "NaN", "Infinity", "-Infinity")},
	{"price", rapid.StringMatching(`[0-9]{1,9}\.[0-9]{0,4}`)},
	{"money", rapid.StringMatching(`-?[0-9]{1,16}\.[0-9]{2}`)},
	{"text", words},
	{"char(9)", words},
	{"bytea", printed(`\x%x`, rapid.SliceOf(rapid.Byte()))},
	{"uuid", rapid.StringMatching(`[0-9a-f]{32}`)},
	{"timestamptz", instants},
	{"timestamp", instants},
	{"date", orOneOf(dayUpTo(5874897), "infinity", "-infinity")},
	{"time", clock},
	{"timetz", joined("%s%s", clock, zone)},
	{"interval", joined("%s mons %s days %s microseconds", integers, integers, printed("%d", rapid.Int64Range(-1<<62, 1<<62)))},
	{"json", jsonOfDepth(2)},
	{"jsonb", jsonOfDepth(4)},
	{"xml", rapid.StringMatching(`[a-z ]{0,3}<a( b="[a-z]*")?>[é0-9 ]*</a>`)},
	{"inet", rapid.StringMatching(`(1?[0-9]\.){3}[0-9](/[12][0-9])?|[0-9a-f]{1,4}::[0-9a-f]{1,4}(/[1-9][0-9])?`)},
	{"macaddr", rapid.StringMatching(`[0-9a-f]{12}`)},
	{"varbit", rapid.StringMatching(`[01]{0,70}`)},
	{"point", points},
	{"lseg", joined("[%s,%s]", points, points)},
	{"tsvector", rapid.StringMatching(`([a-zé]{1,4}(:[1-9][A-D]?)? ){0,4}`)},
	{"int8range", orOneOf(joined("[-%s,%s]", between(0, math.MaxInt32), between(0, math.MaxInt32)), "empty", "(,)")},
	{"numrange", joined("(%s,)", numbers)},
	{"tstzmultirange", joined(`{["%s",)}`, instants)},
	{"mood", rapid.SampledFrom([]string{"", `o"k`, "NULL"})},
	{"pair", joined(`("%s",)`, instants)},
}
