# 4615. A folder's token read its namesake's answers

**Found by** an independent test. A token for `lobby/` read the running answer of the conversation `lobby`.

**Cause.** An output is named `CONVERSATION/EPOCH`.

**Fix.** A call on an output, and its line in a listing, need a grant that covers the conversation's name in either topic. Another separator would have hidden new answers from earlier readers, and from tokens for one conversation. It costs one more pass over a token's grants.

**Test.** `test_a_folder_s_token_gets_no_answer_of_the_conversation_with_the_folder_s_name`.
