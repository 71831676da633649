package spec

import (
	"cmp"
	"strings"
)

var products = map[string]string{
	"postgres": "PostgreSQL", "postgresql": "PostgreSQL", "mongodb": "MongoDB", "mongodb+srv": "MongoDB", "rowstore": "the row store", "docstore": "the document store",
}

// Describe names a URL's database in a few words, by its first host, and with no user or option.
func Describe(url string) string {
	scheme, rest, _ := strings.Cut(Redact(url), "://")
	rest, _, _ = strings.Cut(rest[strings.LastIndexByte(rest, '@')+1:], "?")
	hosts, database, _ := strings.Cut(rest, "/")
	host, _, _ := strings.Cut(hosts, ",")
	return cmp.Or(products[scheme], scheme) + strings.TrimSuffix(strings.TrimSuffix(" at "+host+"/"+database, "/"), " at ")
}
