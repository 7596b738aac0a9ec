package mirror

import (
	"strings"
	"unicode"

	"ledgersync/internal/platform/httpclient"
)

// GetLegacyName returns the name under which release 3652da2 stored the removal of the HTTP meta source
// url, and is empty for any other url. The result may contain a key, so it is only for comparisons.
func GetLegacyName(url string) string {
	location, err := parseLocation(url)
	if err != nil || location.address == "" {
		return ""
	}
	elements := strings.Split(location.base.EscapedPath(), "/")
	for index, element := range elements {
		if len(element) >= 8 && strings.ContainsFunc(element, unicode.IsUpper) || len(element) >= 16 && strings.ContainsFunc(element, unicode.IsDigit) {
			elements[index] = httpclient.HiddenKeyPrefix
		}
	}
	return httpclient.GetOrigin(location.base) + strings.Join(elements, "/")
}
