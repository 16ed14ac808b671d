# Packed answers
