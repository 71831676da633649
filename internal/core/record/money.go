package record

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

var (
	// dollarLocales print money as C does. Only the server knows how another does.
	dollarLocales = regexp.MustCompile(`^(|C|POSIX|en_US)(\.|$)`)
	plainMoney    = regexp.MustCompile(`^(-?)\$?(\d[\d,]{0,30})(?:\.(\d*))?$`)
)

// ConformMoney returns a value of one of the table's columns as PostgreSQL would store it, if that is money, or an array of it, in a locale and a form that are known.
func (t *Table) ConformMoney(c *Column, v Value) Value {
	if !c.HasLiterals() || v.State != Present || c.declared().head != "money" || !dollarLocales.MatchString(t.MoneyLocale) {
		return v
	}
	conform := func(_ *Column, amount Value) Value {
		if printed := printMoney(amount.Bytes); printed != nil {
			return ValueOf(printed)
		}
		return amount
	}
	if c.Type == Array {
		return c.mapElements(v, conform)
	}
	return conform(c, v)
}

// printMoney rounds half a cent away from zero. It returns nil for a form that it does not read, or an amount that does not fit.
func printMoney(given []byte) []byte {
	parts := plainMoney.FindStringSubmatch(string(given))
	if parts == nil {
		return nil
	}
	sign, fraction := parts[1], parts[3]+"000"
	cents, _ := new(big.Int).SetString(strings.ReplaceAll(parts[2], ",", "")+fraction[:2], 10)
	if fraction[2] >= '5' {
		cents.Add(cents, big.NewInt(1))
	}
	digits := fmt.Sprintf("%03d", cents)
	if cents.Sign() == 0 {
		sign = ""
	} else if sign == "-" {
		cents.Neg(cents)
	}
	if !cents.IsInt64() {
		return nil
	}
	whole, rest := digits[:len(digits)-2], "."+digits[len(digits)-2:]
	for len(whole) > 3 {
		whole, rest = whole[:len(whole)-3], ","+whole[len(whole)-3:]+rest
	}
	return []byte(sign + "$" + whole + rest)
}
