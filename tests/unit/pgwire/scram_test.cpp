#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "common/sql_error.h"

namespace tessera {
namespace {

// The values are those of the example exchange in RFC 7677.
TEST(Scram, AcceptsOnlyTheCorrectProofAndNonce) {
  std::string salt;
  ASSERT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  const ScramVerifier verifier = derive_scram_verifier("pencil", salt);
  const std::string server_nonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
  const std::string nonce = "r=rOprNGfwEbeRWgbNEkqO" + server_nonce;
  const std::string proof = "HzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
  ScramExchange exchange(verifier);
  EXPECT_EQ(exchange.respond_to_first_message("n,,n=user,r=rOprNGfwEbeRWgbNEkqO", server_nonce),
            nonce + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(exchange.respond_to_final_message("c=biws," + nonce + ",p=d" + proof),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
  EXPECT_EQ(exchange.respond_to_final_message("c=biws," + nonce + ",p=e" + proof), "");
  EXPECT_THROW(exchange.respond_to_final_message("c=biws,r=other,p=d" + proof), SqlError);
  EXPECT_THROW(exchange.respond_to_final_message("c=eSws," + nonce + ",p=d" + proof), SqlError);
  EXPECT_THROW(exchange.respond_to_final_message("c=biws," + nonce + ",p="), SqlError);
}

}  // namespace
}  // namespace tessera
