package csvfile

import "mirova.example/viewsync/internal/payments/paymentfile/paymentfiletest"

const sampleIBAN = paymentfiletest.SampleIBAN

var (
	sampleDate         = paymentfiletest.Today
	euroOptions        = paymentfiletest.EuroOptions
	testReader         = paymentfiletest.Reader(ReadPayments)
	collectPayments    = testReader.CollectPayments
	readOnlyPayment    = testReader.ReadOnlyPayment
	requireErrorPrefix = paymentfiletest.RequireErrorPrefix
	encodeUTF16        = paymentfiletest.EncodeUTF16
)
