# W15: a wrapped hexadecimal secret made its last four digits a password

Found by a model tester of the operator's tools.

**Symptom.** `xxd -p` wraps 32 random bytes after 60 digits. The node took the two lines for the secrets of a rotation, and accepted the four digits of the second as the admin password.

**Cause.** The check for wrapped values knew only Base64, and exempted a hexadecimal first line.

**Fix.** A line of 60 or 76 hexadecimal digits followed by a shorter one is refused. The tester proposed to refuse any pair with a line under 16 characters. That
would also catch a label above the secret, but would forbid the rotation away from a weak password, which the manual describes. So a label line still counts as a secret.

**Test.** `StartSettingsTest.refusesAHexadecimalSecretThatIsWrapped`.
