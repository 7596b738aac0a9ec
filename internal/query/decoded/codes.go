package decoded

import (
	"strings"
	"unicode"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// horizonCodes holds the result codes whose name in Horizon does not follow from that in the XDR.
var horizonCodes = map[string]string{
	"tx_no_account":                    "tx_no_source_account",
	"tx_bad_min_seq_age_or_gap":        "tx_bad_minseq_age_or_gap",
	"op_already_exist":                 "op_already_exists",
	"op_offer_cross_self":              "op_cross_self",
	"op_over_sendmax":                  "op_over_source_max",
	"op_under_destmin":                 "op_under_dest_min",
	"op_sell_not_authorized":           "sell_not_authorized",
	"op_buy_not_authorized":            "buy_not_authorized",
	"op_buy_no_issuer":                 "buy_no_issuer",
	"op_not_found":                     "op_offer_not_found",
	"op_not_auth_maintain_liabilities": "op_not_aut_maintain_liabilities",
	"op_no_trust_line":                 "op_no_trust",
	"op_trust_not_required":            "op_not_required",
	"op_seqnum_too_far":                "op_seq_num_too_far",
	"op_name_not_found":                "op_data_name_not_found",
	"op_invalid_name":                  "op_data_invalid_name",
	"op_not_issuer":                    "op_no_issuer",
	"op_trapped":                       "function_trapped",
	"op_resource_limit_exceeded":       "resource_limit_exceeded",
	"op_entry_archived":                "entry_archived",
	"op_insufficient_refundable_fee":   "insufficient_refundable_fee",
}

// formatName converts the name of an enumerator, less prefix, from MixedCaps to snake case.
func formatName(name, prefix string) string {
	converted := make([]byte, 0, 64)
	for index, character := range strings.TrimPrefix(name, prefix) {
		if index > 0 && unicode.IsUpper(character) {
			converted = append(converted, '_')
		}
		converted = append(converted, byte(unicode.ToLower(character)))
	}
	return string(converted)
}

func getHorizonCode(code string) string {
	if renamed, isRenamed := horizonCodes[code]; isRenamed {
		return renamed
	}
	return code
}

func formatTransactionCode(code xdr.TransactionResultCode) string {
	return getHorizonCode(formatName(code.String(), "TransactionResultCode"))
}

func formatOperationCode(result *xdr.OperationResult) (string, error) {
	switch {
	case result.Code == xdr.OperationResultCodeOpNoAccount:
		return "op_no_source_account", nil
	case result.Tr == nil:
		return formatName(result.Code.String(), "OperationResultCode"), nil
	}
	name, err := result.Tr.MapOperationResultTr() // such as PaymentResultCodePaymentUnderfunded
	operation, code, _ := strings.Cut(name, "ResultCode")
	return getHorizonCode("op_" + formatName(code, operation)), err
}
